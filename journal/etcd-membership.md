# When an etcd member that comes back may vote

## The problem

Raft trusts a member to remember what it acknowledged. One that restarts from an old disk does not, and with a lagging
third member it can elect a leader that lacks acknowledged writes. The design's own trials had lost writes so, 3 times in
3. An empty disk is worse: etcd derives a member's identity from its flags, so started as before it is its old self with no
memory. And "start again whatever dies" does exactly that.

## Options

1. **Always restart from the disk**, and rely on the stores, which remember the log's end and halt the run if it goes back.
   Never a wrong answer, but one bad disk and one slow member end a run for good.
2. **Always rejoin as a learner.** That needs a quorum, so nothing comes back after a power cut.
3. **Rejoin where the others have a quorum, and otherwise use the disk.** Our first choice, with a stamp to catch a disk
   that changes under a living supervisor. The audit broke it: see "What failed".
4. **Keep the vote, but use a disk that may be old only when that can lose nothing.** Chosen. The price is that after
   a power cut a run waits for all of etcd's machines, or for the operator's `--trust-etcd-disk`.
   Two cannot do better by themselves: one old disk and one lagging member look exactly like two good disks that lost
   power together.
5. **Let the two start, and have the newest disk take over when it returns.** That needs `--force-new-cluster`, which lost a
   write when we tried it, and by then the log has forked.

## What is done

Before each start (`src/etcd/member/member_service.cpp`):

| | then |
| --- | --- |
| the disk's stamp is the one remembered | start from the disk, as plain Raft would |
| any other disk, and the others take a write | a majority now holds whatever it forgot: copy the data aside, and start from the disk |
| any other disk, and no quorum | compare, and start or wait |
| no data, a damaged log, or [other proof](bugs/bug-sound-member-gives-up-its-vote.md) that the data is bad, and the others take a write | remove the old identity, set the data aside, add a learner, start it, promote it |
| no data, and every member is known never to have been in a cluster | found one |
| no data or a damaged log otherwise, or [it has failed its turn](bugs/bug-useless-member-keeps-others-out.md) and the others can do without it | wait, and say so |

No step records progress. Each leaves a state from which the same table leads on, so an interruption needs no code of its
own. The data is set aside by one rename, and only after its vote is gone.

**The stamp.** The supervisor writes the time into the member's folder five times a second, and remembers it. A folder that
says anything else is not the disk that the member was running on. `node` remembers it in shared memory, which outlives
the process but not a reboot, and is in no backup. A snapshot may hold it, so [the members remember each other](bugs/bug-restored-machine-halts.md) too.

**Comparing** (`standing.cpp`). Each supervisor tells the others, at a port of its own, the term and index of the last
entry in its member's log. It reads them from etcd's files, since a member without a quorum answers nothing. Those with the
longest log start. Of those behind, one starts (two of five), counting any that is running already. So every quorum has a
longest log in it, and Raft elects that. Whoever is left follows once they have a quorum. No clock is involved.

**Damaged logs** (`wal.cpp`). At first we read the log without its checksums. One flipped bit in a term made that log seem the
longest. Its etcd could not start, a sound member stayed out because it was behind, and the run never resumed.

| option | leaves |
| --- | --- |
| 1. check the checksums, and report the sound part of the log | The damaged member can still take the one place for a member that is behind, and then fail to start |
| 2. check them, and count a damaged log as an empty disk | A member with the longest log that cannot start for another reason, such as a damaged database, blocks the others in the same way |
| 3. check nothing, and count a member whose etcd keeps exiting as empty | etcd takes a length that reaches into the file's zeros for a torn write. It drops that entry and all that follow, starts, and votes without them |

We do both 2 and 3, since each covers what the other misses. etcd's checksum leaves out a record's length and type, so we check those
against the record's contents. A test flips every bit of a real log in turn. A torn write is recognised by etcd's own rule, because a
power cut can tear every member's log at once, and that must not count as damage. [Zeros before a later write](bugs/bug-zeros-in-an-etcd-log.md) are damage.

For 3, any start that comes to nothing counts. A failing member is left out only if the rest are enough for a quorum, so a cause that all share, such
as one full disk, changes nothing in the comparison. While it is left out it does not start, since the others no longer allow for its vote.

**Nothing in doubt is deleted.** The last three copies that were set aside are kept beside the member's own, and so is [any that has what the others have lost](bugs/bug-set-aside-log-discarded.md).

**Founding.** An empty machine cannot tell a new cluster from an old one whose other members are down. So founding takes
evidence from all of them: each supervisor says that its folder has no stamp, and [no log that has seen an election](bugs/bug-founding-beside-unstamped-members.md). The
price is that a new cluster waits for all of etcd's machines, not a majority.

**Ports.** A disk remembers its peers' addresses, and `up` takes whichever ports are free. Its members therefore talk over
Unix sockets in the run's folder. Rewriting the addresses would have needed the quorum that they prevent.

## The rules in full

This is the manual's text at 06e14771.

- A member starts from its disk at once if its `node` knows that it last ran on that very disk. It knows by a few bytes in
  `/dev/shm/tickgrid-CLUSTER-MACHINE`, so not after a reboot. They outlast `node` on purpose, and are always safe to delete.
- Otherwise, or if its log has become shorter, it starts once the others have taken a write without it. With an empty disk, or
  data that is proved bad, it joins as a learner. Either way its data is kept as `etcd/set-aside-1`, and the two before as `-2`
  and `-3`. An older one stays if it has committed entries that the others have lost, and its machine is then not `drained`. You may delete the rest.
- If the others have no quorum, as after a power cut, it cannot tell whether its disk is old. It waits for **all** of
  etcd's machines, compares their logs, and lets the longest lead. Its output says whom it waits for.
- A member whose write-ahead log is damaged is not started. One that does not serve while another waits, whatever the reason, lets
  that one have its turn. The others do not go on without it if it has committed entries that they lack. Any entries after those
  are first added to the log of one of them, since they may have been acknowledged too.
- A member is not started if its database [claims to have applied entries](bugs/bug-false-applied-index.md) beyond its log.
- A member gives up its vote only if its log or its database is damaged, or if etcd has twice exited and blamed its data. Kills, stalls,
  a full disk and a broken link do not count. It also waits until it and Raft's leader reach each other by name, and it has room for a new copy.
- A member that has not served the leader for 5 s is named in the status (`missing_etcd_members`), and counted in the metric
  `tickgrid_run_missing_etcd_members`. Read its `node`'s output and its log. If it never starts although its machine is sound,
  stop that `node` and move its `etcd` folder away.
- A member that has committed entries that the others have lost says so, stays out, and keeps its data. It has the newest disk.
  One that has heard no majority for a minute is stopped until it can [compare its log with theirs](bugs/bug-newest-log-replaced.md).
  Nor does one start after its `node` has, or on a disk that is in doubt, until [a majority of the `node`s answer it](bugs/bug-member-starts-uncompared.md).
- So does a member with the log of another run than the majority has, as when a `cluster/` folder was used again. Without a majority for
  either run, the members of both wait. Stop the `node` of the one that is wrong, and move its `etcd` folder away.

## Measured

On a machine that was busy with other work (load over 60 on 32 cores), so only the large differences count. All were taken
under option 3.

| | |
| --- | --- |
| from SIGKILL until the member votes again, 9 kills | 0.25 to 0.82 s, median 0.75 |
| from `up` to the first tick, founders started at once, 7 runs | 0.30 to 0.46 s in three, 2.2 to 2.3 s in four |
| the same, founders 80 ms apart | 0.33 to 0.46 s |
| old disk, frozen leader, lagging third member, with the stamp's check taken out | the two accepted a write, 3 times in 3 |
| the same with it | no write until the leader woke, and nothing lost |
| 30 seeds of six rounds: up to three members killed within a second, and in half the rounds everything else too | no acknowledged write lost, three voters again each time |

With compaction every 30 s and a snapshot every 2,000 entries, at 100 ticks a second, a member's database was 2.8 MiB
after 150 s and 2.9 MiB after 480 s. Between those times it was resident in 67 to 71 MiB, and its folder stayed at 125 MiB.

## What failed

- **One old disk lost a run for good.** An independent audit restarted a whole machine on an old disk, while a second member
  lagged and the third was down. The first two made a quorum at entry 46. The stores' witness halted the run, as we had
  planned. Then the third came back, saw a quorum, and rejoined it with an empty disk, and with that went the only copy of
  saved tick 91 and of acknowledged inputs. We had listed the case as open and thought it safe, because "the run halts
  rather than diverges". We had not asked what our own repair would do next. Our tests swapped disks only under a living
  supervisor, or under `up`, which compared stamps by the wall clock.
- **Rejoining at every restart turned two small faults into a halt.** The audit restarted one member on its own good disk, and
  took another away 0.1 to 0.6 s later. The first had given up its vote, so two machines of three had no quorum, in 3 runs
  of 4. We had thought the window too short to matter. The removal was also needless: the very write that permits it proves
  that the others hold everything.
- The first rule for comparing let one learner keep another waiting, though the second had never lost its vote. Our test of
  random kills hung on it. Learners now keep nobody waiting.
- A founder that died before it had written anything was never started again: it had no data, and `up` only founded on
  its first try. A test of the back-off found it. Now the same evidence decides on every try.
- We meant to document `etcd --force-new-cluster` for when two disks are lost, and tested the advice first. In one run of four it
  lost an acknowledged write that had reached the survivor. In two others it logged that it was
  discarding an "uncommitted" entry, so we take it that a killed member's disk can lag in what it knows to be committed. The advice
  is withdrawn. [`--refound-etcd`](bug-two-lost-etcd-disks.md) takes its place.

## What is left open

- If all the disks that are compared are old, or `--trust-etcd-disk` is given for one that is, the stores' witness halts the
  run, and the operator must put the newer disks back, from `set-aside-N` if need be.
- A member counts as a learner from just before its removal until its supervisor hears of its promotion. A second fault at
  either edge, together with an old disk, could still elect a short log. The witness would halt the run.
- We read etcd's write-ahead log ourselves, in one file, and refuse versions other than 3.4 and 3.5. We have run only 3.4.23; for 3.5 we
  compared the source of its decoder.
- Zeros at the very end of a log that was written in the last 0.2 s before its member died look like a write that never happened.
- While an empty or damaged disk rejoins there are two voters. If one dies then, the run halts until it is back; if its disk is
  lost too, that counts as two lost disks.
- A copy taken less than one stamp (0.2 s) before the member died passes for the disk itself.
