# An etcd member that comes back is a new member

## The problem

Raft trusts a member to remember what it acknowledged. One that restarts from an old disk does not, and with a lagging
third member it can elect a leader that lacks acknowledged writes. The design's own trials had lost writes so, 3 times in
3. An empty disk is worse: etcd derives a member's identity from its flags, so started as before it is its old self with no
memory. And "start again whatever dies" does exactly that.

## Options

1. **Always restart from the disk**, and rely on the stores, which remember the log's end and halt the run if it goes back.
   Never a wrong answer, but one bad disk and one slow member end a run for good.
2. **Always rejoin as a learner.** That needs a quorum, so nothing comes back after a power cut.
3. **Rejoin where the others have a quorum, and otherwise use the disk.** Chosen. It leaves the very case of the trials
   open: with the leader down there is no quorum, so the old disk is used. Hence the stamp, below.

## What is done

Before each start (`src/io/process/etcd_job.cpp`):

| | then |
| --- | --- |
| the others take a write within 2 s | remove the old identity, set the data aside, add a learner, start it, promote it |
| no quorum, and it has data | start from the disk |
| no data, and every member is known never to have been in a cluster | found one |
| no data otherwise | wait, and say so |

No step records progress. Each leaves a state from which the same table leads on, so an interruption needs no code of its
own. The data is set aside by one rename, and only after its vote is gone.

**The stamp.** The supervisor writes the time into the member's folder five times a second, and remembers it. A folder that
says anything else is not the disk that the member was running on, and its data is set aside. When `up` starts all three,
one whose stamp is over a second behind another's asks first, which lets the fresher two elect a leader.

**Founding.** An empty machine cannot tell a new cluster from an old one whose other members are down. So founding takes
evidence from all of them: no stamp in their folders, or on other machines a port that is open only while there is none. The
price is that a new cluster waits for all of etcd's machines, not a majority.

**Ports.** A disk remembers its peers' addresses, and `up` takes whichever ports are free. Its members therefore talk over
Unix sockets in the run's folder. Rewriting the addresses would have needed the quorum that they prevent.

## Measured

On a machine that was busy with other work (load over 60 on 32 cores), so only the large differences count.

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

- A founder that died before it had written anything was never started again: it had no data, and `up` only founded on
  its first try. A test of the back-off found it. Now the same evidence decides on every try.
- We meant to document `etcd --force-new-cluster` for when two disks are lost, and tested the advice first. In one run of four it
  lost an acknowledged write that had reached the survivor. In two others it logged that it was
  discarding an "uncommitted" entry, so we take it that a killed member's disk can lag in what it knows to be committed. The advice
  is withdrawn.

## What is left open

- If a whole machine restarts on an old disk, its supervisor has forgotten the stamp. With no quorum for 2 s the disk is
  used, and the stores' witness is the only guard: the run halts rather than diverges.
- During a rejoin there are two voters. If one dies then, the run halts for about 2 s until it starts from its disk; if its
  disk is lost too, that counts as two lost disks.
