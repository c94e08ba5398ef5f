# The supervisors as state machines

**The problem.** The roles were pure state machines, but two supervisors that decide about data were not. `node` mixed its decision to exit with HTTP, files and the real clock.
The supervisor of etcd's member was one class of 880 lines, with 13 flags, that called etcd in the middle of its rules. Each could be tested only on real processes, at 5 to 60 s a case.

## Options

| option | why not, or why |
| --- | --- |
| Pass an interface for the clock, the disk and the peers, and keep the blocking code | The smallest change. But a blocking supervisor needs a thread in the simulator, which then cannot replay a seed. |
| Coroutines | They read like the old code, but the phases stay hidden in it, and so does what each may remember. |
| A machine that asks for one task at a time | Chosen. The program still does each task by a blocking call, so no thread or timeout had to change. |

**`NodeMachine`** has five phases, each with only its own data. `Node` in `src/cli/node.cpp` does its tasks, and decides nothing.
It still has two sources of news, a gateway's status and what its roles have heard, because either may be missing. One function, `ending_by`, makes them one.

**`MemberMachine`** holds what a supervisor remembers, and decides whether its member starts, waits, rejoins or gives up its turn. A question to etcd takes up to seconds, and some are writes.
So `decide` returns the next question until it knows enough, and asks none that does not matter. The scrubber, the watch on a slow leader and the election timeout were classes of their own already, and stay outside.
Two things changed on purpose. A member that has taken over entries asks the others again before it starts. And the others are asked once for each decision, where a doubt used to ask them twice.

**`LogTrust`** is the leader's trust in its log. Two flags in two classes had allowed a log to be trusted and in doubt at once. The gateways are now told that such a log is unconfirmed.

## What the simulator runs

`supervisor_tests` has both.

- Four to seven `NodeMachine`s end the real roles of a simulated cluster, and read the real status document. All are signalled, also while the coordinators crash; the run is stopped; a stop is lifted; one machine leaves.
  720 runs passed, of which the suite keeps 60. They do not cover snapshots, a restart after a missed stop, or stepping down from etcd.
- Three or five `MemberMachine`s supervise a model of Raft, through crashes, reboots, and old or empty disks on any minority. In 30,000 seeds, at 1 ms each, no acknowledged write was lost, and every member served again.
  With every disk vouched for, writes are lost, so the check can fail. Damaged logs, restored memory and refounding are still tested only on real processes.

**A wrong alarm.** At first a twelfth of the seeds never recovered. The model had counted a member that had never started as sound, so one more empty disk made a majority of them. That case needs `--refound-etcd`, as documented.

**What it did not gain.** We had expected most known issues about stopping to end this way. The simulations found no new bug, and the machines alone ended none of the old ones.
Three were ended in the leader, the gateway and the snapshots' folder. Those that remain come from news that never reaches a machine, which no arrangement of its states can supply.
