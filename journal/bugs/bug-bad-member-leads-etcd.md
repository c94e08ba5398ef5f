# A member with a bad disk or link kept the lead of etcd, and slowed or halted the run

**How it showed.** With each sync of Raft's leader delayed by 100, 180 or 250 ms, a run that was due 10 ticks a second made 4.8, 1.7 and 1.0, and the status
named nobody. When that member's machine lost its packets of over 1,000 bytes, the run halted for as long as that lasted. Killing the member ended either at once.
Found by a tester of the core.

**Cause.** Raft keeps a leader whose heartbeats arrive, and those are small and need no disk. Nothing else moved the lead, or looked at how quickly members answer.
The coordinator also repeated each transaction every 100 ms, and each repeat was one more sync.

**Fix.** The leader's supervisor gives up the lead (`EtcdLead`).

- If the member's syncs take 30 ms or more in three checks, and three times as long as another's, it passes the lead to that one. etcd's own metrics tell this.
- If it commits nothing, or its supervisor cannot reach a majority with full packets, the member is stopped for 2 s. Raft passes the lead only to a member that has
  every entry, so asking would not do. To etcd this is a crash like any other. The patience doubles each time, in case the others are at fault.
  We first looked at commits alone. In three runs of four the leader went on committing small entries with one follower, whom alone the coordinators heard.

The coordinator names a member that has answered three times as slowly as a majority for 3 s. It repeats a transaction only after twice the usual answer.

Now the lead moves within 5 s, the run catches up, and the member is named a few seconds later. Lost packets halt the run for 4 to 7 s.

At first this stopped a sound leader in two cases. Found by a second reader. Under `up` the checks dialled the listed ports, so another user's flood of those
made the followers seem out of reach. They now dial the sockets. And the only voter after a refounding was stopped while its learner caught up. A leader is now
stopped only if the other voters could elect one (`test_a_flood_of_the_followers_ports_does_not_stop_the_leader`, `test_a_survivor_is_not_stopped_while_nobody_else_could_lead`).

**Tests.** `test_etcd_slow_disk.py`, `test_a_leader_that_loses_its_large_packets_steps_down` and `SlowEtcdTest`. Each was seen to fail without the fix, though a chance election can let the second pass on a busy machine.
`test_a_leader_whose_large_packets_reach_no_follower_steps_down` has the fault as it first showed.

**Cost.** Each second the leader's supervisor reads its member's metrics, and asks every member for its status. While etcd is slow, a lost request is repeated after
up to 600 ms. `slow_machines` has the new cause `etcd`. The tests need strace.
If Raft works but a `node` can make no new connection to most members' port 4, its sound leader is stopped, ever more rarely. With that port closed between the
three machines for 30 s, there were four elections, and the longest wait for a tick was 0.54 s.
A member that starts just as another is lost may serve no client for 5.6 s, until etcd repeats its announcement. The run halted for 6 s then. For a time the leader was
[stopped for it too](bug-leader-stopped-for-a-starter.md).

**A slow link (K63).** A leader whose link was slow but answered within 2 s kept the lead: at 0.5 Mbit/s the run made 6 ticks a second.
From where it stands, that looks the same as slow links of all the others. But one slow link is likelier, and a wrong move costs little. So `SlowLink` passes the lead on
if, in five checks in a row, every other member took 150 ms or more, and three times as long as the leader itself. It then waits a minute, and twice as long each time.
Behind 0.5 Mbit/s the calls took 440 to 1,800 ms, against 35 to 55 ms for its own, and the lead moved after the fifth. In another trial it had not moved within 10 s.
`SlowLinkOfEtcdsLeader.*` tests the rule. We dropped the trial with real processes: given long enough for a busy host, it also passed without the fix.

**Still open.** Nobody moves the lead of an etcd that you run yourself.

The halts of 4 to 7 s come of etcd's timers and of `EtcdLead`'s, which both run on the real clock. So `test_unsteady_leaders.py` shows one only now and then.
