# On slow disks, a member of etcd never came back

**How it showed.** While the whole host's disk stalled, tests of `test_machines.py` and `test_removal.py` timed out, and three others failed. Found by a second reader,
who made every sync of etcd take 150 to 400 ms. The run went on and was saved, but a member with an empty disk waited for ever for "a quorum", and a damaged one was
started again and again instead of being rebuilt.

**Cause.** A member's supervisor learns whether there is a quorum by making a write, and gave that 500 ms. A coordinator gives its writes 2 s. Between the two,
etcd worked for the run and was dead for those who repair it.

**Fix.** The supervisor first asks the member for its status, which needs no disk. If it knows a leader, the write has 2 s, and so has each change of the membership.
A member that is silent or has no leader still costs 500 ms.

**Test.** `test_a_member_rejoins_though_every_write_takes_over_half_a_second` in `tests/cluster/test_etcd_slow_disk.py`, which fails without the fix.

**Cost.** One more request in each look. Just after a quorum is lost, or beside a leader that gets no write through, a look can take 2 s.

## The three other failures

| test | cause | what we did |
| --- | --- | --- |
| `test_a_member_whose_head_rots_is_outvoted_and_rebuilt[key]` | The fault could undo itself. The leader was frozen with a write under way, and repeated it afterwards. That gave the member the very head that it had lost, so there was nothing to rebuild. | The member now [loses two heads](../replaced-tests.md). |
| `test_two_members_with_damage_in_different_keys_…` | Before its fault it waits for a base image, which takes 1,024 entries. Each write took half a second, and the test waits for 240 s. | Nothing. The system was right, and this needs writes of over 230 ms for four minutes. |
| `test_heads_stay_for_the_save_when_every_process_gets_sigterm` | See below. | It is fixed. |

On a busy host `test_after_a_power_cut_…` failed too, since a new `node` found its folder locked for over 2 s. The tests' crash waited only until no process showed its
environment, which a dying one stops doing before it lets go of its files. It now waits for the locks too.

## Machines gave up before the save

After SIGTERM to every process, a machine does not know how long the others will need it. It makes two guesses, and slow disks defeat both.

- A machine without workers waits [10 s for a leader](bug-heads-leave-before-the-save.md). With syncs of 250 ms, starting etcd again and electing one takes longer. The
  first such machine then leaves, and the other two say that they are needed, and exit 1.
- A gateway that has just started again does not know the highest tick for a while. A node that had no answer before that wants a later tick than the others,
  which [stay for only 5 s](bug-each-node-wants-its-own-save.md) after their save. It then exits 1, although the run has been saved.

No saved tick is lost. At worst, the next launch repeats the ticks since the last checkpoint. A rule without guesses needs the leader to say that it has saved the run
since all began to leave. It [now does](bug-no-save-without-a-gateway.md), and both guesses are gone: a `node` goes by that word alone, and waits for it while any coordinator answers.
The test is `test_heads_stay_for_the_save_though_each_sync_takes_a_quarter_of_a_second`.

## A signal that nobody sent

`test_gateways_never_go_back` failed once, because a `node` began to drain. It does so only for SIGTERM, SIGINT or SIGHUP. We did not find the sender, and see none in this repository:

- A supervisor signals its children through a pidfd, which cannot name another process. When it dies they get SIGKILL, and the thread that starts a child outlives it.
- The tests send those signals through `Popen`, which keeps the process id until it has collected the exit, or to an id that they have just read from a living supervisor.
  The node was some seconds old, so an id that had been reused would have been stale for as long. Slurm runs in a process namespace of its own.
- The kernel sends SIGHUP to an orphaned group with a stopped member, but the other nodes were in the same group, and went on.

The host had only 32,768 process ids, and other work on it. The wrong ticks in that test's report were its last 30. A record that is never closed is judged by the last list of
inputs that a client happened to read, so an input that came after that would explain them.
