# A lost shard is rebuilt by a crew, outside the log

The heir and the hand-over [are gone since](the-crew-keeps-it.md).

## The problem

With one replica, a lost worker sent everybody back to the saved tick. [A rollback's time](recovery.md) is mostly the replay of the whole grid, and just before a save that is
about 70 ticks. [Two replicas](replicas.md) hide the loss, for twice the cores. [A section below](#the-design) describes what was built.

## The options

| option | judgement |
| --- | --- |
| An heir replays the shard alone, from the checkpoint and its neighbours' logs | It steps one shard through the same ticks as each worker does in a rollback, so it takes as long. It saves only the others' cores, which are idle meanwhile. Not built. |
| The heir uses more threads | That helps only where a machine has several workers. |
| A shorter time between checkpoints | A save of `storm-120m` already takes two of the five seconds, and it costs every run, with faults or without. |
| The heir joins as a second replica, and the suspect is then dropped | This was the plan. A restarted process has its predecessor's id, so the two cannot be in one roster. Sides, covering and the monitor of laggards would each need an exception, and a wrong suspicion would take two entries to undo. |
| **A crew of survivors replays it, and the log hears only of the result** | Chosen. |

The replay is a pure function of the saved tick, the logs and the sealed tables, so it needs no agreement. That settled most of the hard cases at once.

- **A wrong suspicion** is an attempt that is given up. Nothing was logged, and checkpoints go on meanwhile.
- **A new leader** begins again. It loses at most the attempt's time.
- **The old tables** stay out of etcd, since every survivor has stepped by them, and keeps them in its log. The leader [keeps a copy for an heir](rebuild-crew.md).
- **A missing log** needs no waiting and no second protocol: that shard is replayed too, and makes again what it had sent. That covers a worker that has been drained and has exited,
  an earlier heir, a log that gave way, and several losses at once. The limit is one replayed shard for each member of the crew, beyond which a rollback is as quick.
- **A wrong replay** is found before anybody uses it. The crew's summary of the last replayed tick and the survivors' logged ones must add up to the recorded fingerprint.
  We first meant to leave this to the ledger of the next tick, but by then an heir could have answered a query.

## The design

This is the manual's text at 06e14771.

With one replica and `--recovery rebuild`, a lost worker's shard is computed again, and nothing else is.

1. Each worker keeps what it has sent since the saved tick, with those ticks' tables, in its **sent log** (`sent_log.hpp`). The log gives way to tiles.
2. A worker is lost if it is dead, blocks the run, or is evicted for a hopeless link. It is also **suspected** if a tick is overdue and it does not answer at once (`suspicion.hpp`).
3. The leader chooses an idle **heir** for each lost shard, and a **crew** of up to 16 survivors, each with a few windows of keys (`rebuild_plan.hpp`). The log hears nothing of this, so it can be given up at no cost.
4. The crew loads the shard from the saved tick, and steps it up to the tick before the last recorded one, with what the logs say it was sent (`replayer.hpp`).
   A shard whose log is missing is replayed along with it. The crew then sends its tiles and messages to the heir.
5. If the replayed part and the logged rest add up to the recorded summary, the leader logs a `Rebuild`, which puts the heir in the roster (`rebuilds.hpp`).
   Its neighbours send it the frames and reports that they have kept since the recorded tick, and the ticks go on. A checkpoint is ordered at once.

Anything missing, late or unequal ends the attempt. A worker that is alive then carries on or is drained, and a dead one costs a rollback.

## What the heir needs

Every worker has reported the recorded tick R, but the lost one may have died with the frames of R still queued. So the heir is given tick R-1, and steps R again.
Its neighbours keep their frames from R on even when they were delivered, and the leader records nothing beyond R until the heir has reported it.
`tests/spec/rebuild.pml` finds a stuck run or a mixed tick if any of these is left out.

## Suspicion

Heartbeats come too seldom, and a dead aggregator silences 32 sound processes. The plan had each parent in the tree probe its children. The leader can do it alone, since heartbeats already say whom a worker
is waiting for: it asks the heads whose reports are missing, and then whomever those name. That takes one round trip for each level, and no new message.

## The spare

A frozen or destroyed machine has no successor, and a worker steps only one shard, so somebody must be idle. A survivor as heir would need two tick loops in one process, or a change to sealed tables.
So a paced run keeps one worker in a hundred as a spare while the load allows it. With 8 workers that makes each shard an eighth larger and the crew a seventh smaller.

## Figures

    bench/rollback.py scenarios/storm-120m.toml --workers 8 --threads 3 --paced-from 650 --kill-from 770 --moment before-save --recovery MODE --fault FAULT

On 32 virtual AMD EPYC cores, in turn, with about 66 ticks to replay. Every tick that was checked was right. `fire-125m` has no golden file, so its ticks were not checked.

| | rollback | rebuild, one window each (3674f9f) | six windows each (50a4c98) |
| --- | --- | --- | --- |
| `storm-120m`, killed: gap, s. The target is 1 | 3.39, 3.46, 3.36 | **1.24, 1.15, 1.03** | **1.12**, and **2.65** on a starved host |
| frozen. The target is 1.3 | not run | 1.29, 1.22, 1.22 | 1.26, 1.28; 0.96 with 21 ticks to replay |
| all roles' processor time for 120 ticks without a fault, s | 133, 130, 133 | 126 to 134 | 129 to 137; 146 on the starved host |
| the workers' peak memory, MiB | 2,612 to 2,639 | 3,292 to 3,664 | 3,635 to 4,017 |
| `fire-125m`, one run each: killed, and frozen | 0.97, not run | 0.39, 0.53 | not run |
| its processor time, and its memory | 27.5; 898 | 26.9 and 25.3; 903 and 867 | |

The rebuilding runs step on seven workers, so their times hide the log's own cost behind one worker's saving. Two replicas were not run beside these.
The host withheld 323 s of processor time from the starved run, and up to 35 s from the others of that column. A third run with a kill gave no figure: the script was still waiting after 70 s.
Its processor time is that of all 900 ticks, so the moment most likely came too late for the 60 ticks that must follow.

**The target for a killed worker is missed.** Loading takes 0.13 to 0.19 s, the replay 0.57 to 0.67, the hand-over 0.09 to 0.17, and the rest about 0.17: the restart, and the heir's first two ticks.
An even share of the steps would take the replay 0.44 s. With one window each, one member began with three times its share, since the shard's ranges had moved, and that replay took 0.83 s.
We expected six windows each to gain 0.2 s. They evened the shares, but the usual replay is no quicker. Next we would put the heir in its own crew, which needs the old tables sent to it, and let the crew keep its tiles.

[The gap was later taken apart, and compared with the other two ways](rebuild-gap.md).

## What the simulator found

- **An heir took frames that were meant for another shard.** A worker restarted at its old address, its own shard went to a spare, and it inherited a second lost shard.
  Frames for its predecessor had been waiting in it. A frame now names the shard that it is for.
- **Retries were used up in milliseconds.** A link nearly always breaks because a second worker has died, and three attempts went to that worker before its death was known. Attempts now pause.
- **A leader that had just started rolled back,** since it had heard of the death before it had heard enough workers for a crew.

## Not done

- **One rule of blame.** `HealthMonitor`, `BlockedWorkers` and `PathWaits` still give their own verdicts, with their own delays. Only what follows has changed: a rebuild is tried before a rollback or urgent draining.
  A worker that the leader hears, but that is cut off from its neighbours, therefore still costs 25 s.
- **A cut path between two helpers** is found only when its link breaks, which takes 1.2 to 3 s.
- **With the router,** a lost worker that was a hub of the streams has cost 1 to 2 s.
- **The hand-over goes through one link**, which [takes 0.8 to 2 s at full size](rebuild-crew.md).
- **It needs an idle worker.** [The ways around that](rebuild-gap.md#the-default) are listed with the comparison.
