# One overloaded machine

## The problem

We ran 400 workers on 50 eight-core machines (06de37a), so that each machine's link and tunnel carried twice the usual. One
machine also lost a quarter to a third of its processor time to its host. Every tick was right, and nearly all else went wrong.

| | |
| --- | --- |
| valleys-2b, paced | 102 gaps over 200 ms, the worst 1.5 s; 34 s behind the schedule at the end |
| its saved tick | **192 s old** |
| peak-2b, unpaced | 10.9 ticks a second, against 18.8 for 40 workers; the saved tick 72 s old |

The gaps came in runs that grew: 240, 335, 466, 622, 933 ms, each waiting for that machine's workers, which were waiting for
frames. In the unpaced run it handled 22,000 packets a second, against 12,500 for the median machine, and fewer bytes.

## Causes, as we read them

- **Pleas fed the overload.** A worker cannot tell a stalled link from a long queue, and answered both with [pleas](stalls.md),
  which go through the same queue. An earlier run of 500 workers on 100 cores had sent 39 million messages on the tick lane, for
  9 million markers. We had then made a plea wait for a silence, which was not enough.
- **So did reports.** Those that were overdue took three more ways, and in a run that is behind all are overdue: 918,000 detours.
- **Bulk bytes yielded for ever.** [Their window](bulk-bytes.md) shuts while the link has a queue, and ticks that follow each
  other without a pause always keep one.

## What we do now

- A worker has an allowance of pleas (`PleaAllowance`). It earns a tenth of its neighbours in each tick, and four for each plea
  that brought its frames. So pleas go on where they work, and dwindle where they do not.
- A report takes more ways only if it was itself on time.
- When the run is unpaced or behind, and a checkpoint is late, its windows stay open (`Uploader::insist`). Ticks then pay for it.

**We have not had such a machine again**, so the mends are tested only by stand-ins. With 100 workers, paced, we cut one
machine off from three others for 4 s: the worst gap before the next fault was 160 ms. Then we capped a machine at 350 Mbit/s, less than
it needs, for 22 s. The run fell 15 s behind, with gaps of up to 1.2 s; the saved tick grew 29 s old; and it began
to catch up as soon as the cap was lifted. We did not run the old code under the same cap.

## Checkpoints that were abandoned for being slow

The leader used to abandon a checkpoint after 40 s, however well it was advancing, and all its bytes were then sent again over
the same slow link. In the simulator, one that needed over 50 s was not saved in 150 s. Workers now report how many of their chunks
count, and the 40 s run from the last time that number rose, so that checkpoint is saved at the first attempt
(`tests/unit/protocol/overload_test.cpp`).

## What is left

At that time the balancer saw a worker's time and memory, but not its link, so everybody waited for a machine whose link was the
limit. The leader now [finds such a machine and relieves it](slow-machines.md).

## The same with 2,000 workers

On those 50 machines, 40 workers each with 108 neighbours made 87 ticks in two minutes, and we stopped the run. The tunnels
were full of frames and pleas, and the leader used half a core. That measured the network, not the control plane, so the run in
[earlier-runs.md](earlier-runs.md) has embers that fly less far.
