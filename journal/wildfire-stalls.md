# The wildfire waited for the processor, and now does less of that, with the same bits

**The problem.** After [its state moved into memos](wildfire-cost.md) the wildfire still missed three targets: Santa Ana took 125 s for 97, a burnt cell at 30 m took 23 µs for 17,
and the dearest tick of `fire-2b` 2.3 s for 2. No digest was to change, so every sum keeps its order and every list its sequence.

The profile by function was flat. By instruction it was not: a few loads took 1 to 3% each. Most read back, in one piece, a value that had just been written to the stack in several.
The processor must then finish all its earlier writes, which also ends any overlap with the path before. The worst load fetched an ellipse: 18% of `ordinary-bare-300s`.

## What each change gains by itself

Processor time over that of 17ac65be, as the mean of three runs. All the builds ran at once on the same two cores of a busy machine with AVX-512.
Two copies of the same build differed by under 1%, but by 9% in `gusty`, so that column shows little. Every tick's digest was the same in all.

| | Santa Ana, 300 ticks | `ordinary-bare-300s` | one fire of `fire-2b`, 110 ticks | `gusty`, 330 ticks |
| --- | --- | --- | --- | --- |
| 17ac65be, in seconds | 8.1 | 4.3 | 5.9 | 6.1 |
| 1. A path is four plain words, written straight into its list. Waiting paths are sorted out without branches | **0.89** | **0.90** | **0.83** | 0.90 |
| 2. Ellipses are found by plot, not by ground. A walk has both coordinates in one register and no branch for its next border. A ray's filter is inlined | **0.95** | **0.79** | **0.89** | 0.91 |
| 3. The weights that paint smoke are worked out once in a tick | 1.00 | 1.00 | 1.00 | 1.01 |
| 4. The nearest bearing comes from a rough arc tangent, unless it is in doubt | 1.02 | 0.98 | 1.00 | 0.99 |
| 5. Messages are posted and compared without copies on the stack | 0.99 | 1.00 | 0.96 | 1.07 |
| 6. A cell's offers are all timed before any is routed; over 1, which it needs | 0.99 | 1.00 | 0.99 | 1.00 |
| 7. The heap picks a child without a branch; over all the others | 1.00 | 0.98 | 0.95 | 1.01 |
| 8. A ray's step is shorter, and the first ray's heading comes from a table; likewise | 0.99 | 0.95 | 0.94 | 1.00 |
| 9. Planes and the next memo are fetched ahead; likewise. **Taken out** | 1.00 | 1.00 | 0.98 | 1.05 |
| 1 to 9 | **0.74** | **0.65** | **0.68** | **0.75** |

Change 4 is for the tick in which the weather changes, where guessing bearings took 8%; that tick was not timed with it alone. Change 3 shows only in profiles.
A tenth came last, and needs 3: only the part of a tile that a plume's edge crosses is painted to find the active cells. In one profile of Santa Ana's first 200 ticks it saved 8% with AVX2, and 2% with AVX-512.

**What change 2 costs.** Plots of like ground no longer share a line of the cache. A *uniform* landscape at 30 m with new weather every minute took 1.1 and 1.6 times as long in two runs.
That was the worst of 100 random fires, which together took 0.83 times as long. A thread's table starts at 0.5 MiB and grows to 4, where it was always 2.

## What failed

- A table of plots with the old 2 MiB worked out three times as many ellipses: real rasters have far fewer kinds of ground than we guessed.
- Taking the bit-fields out of a path was not enough. A letter ends in padding, and GCC assigns such a value through the stack. It is now constructed in place.
- We took the wait for the next tile, 6% of Santa Ana, for a miss of the page tables. Touching all of a block's tiles first gained nothing. GCC also drops a lambda that only prefetches.
- Storing each run's 16 bits of active cells, and joining them afterwards, made painting twice as slow.

## Sharing the walk along a trail

A cell's offers end in different cells, so each has its own length in each plot. One walk for all would change arrivals, and was not built.
Nor is it worth much now. All walks together are 24% of `ordinary-bare-300s` and 11% of a fire at 1 m. That includes the steps from a cell itself, the paths that are timed again, and settling, which have no trail in common.
Walking the offers side by side in vector lanes would be exact. But half of about seven end after a plot or two, and by our estimate the gathers for one step cost what the scalar steps do. It was not tried.

## The floor, and what is left

Shares are of profiles with all but changes 8 and 10. The floors are estimates, for a core of about 3.5 GHz that reads 10 GB/s from memory.

| | Santa Ana | one fire at 1 m | bare, 30 m | its floor, and what keeps it above that |
| --- | --- | --- | --- | --- |
| walks | 6% | 11% | 24% | 12 cycles for a plot, which is the chain from one border to the next. At 30 m a walk still waits for its ellipses; at 1 m it crosses one to three plots, and waits for a division and a root |
| rays | none | 8% | 20% | About 100 cycles for a step: a root and two divisions, each waiting for the last. Each ray aims by the one before, so only settling several paths at once would overlap them. They are 26% of `gusty` |
| working out ellipses | under 1% | under 1% | 11% | 550 cycles each, in three series whose bits are fixed |
| keeping, offering and ordering paths | 18% | 22% | 13% | Nine paths for a cell, and about as many again in halos. Whether one is beaten cannot be guessed, at about 20 cycles a miss |
| mail, in the runtime | 16% | 13% | 8% | Each path goes to up to three other tiles, as deep as the strongest live wind could carry a fire. Fewer copies would change the memos, and so the digests |
| burning, painting, reading mail and memos | 18% | 14% | 4% | A cell smoulders for 60 ticks or more, and its smoke is summed in order |
| fetching, copying and hashing tiles | 12% | 8% | 3% | Near what memory allows: 0.1 µs for a tile of smoke, and 5 for the planes of one whose fire has moved |

So Santa Ana is still three to five times its [floor of about 20 s](wildfire-cost.md#the-floor-and-what-is-left), by the machine, and no part is a fifth of it.
The largest gain left is a top speed for each neighbourhood, which would shrink both the halo's work and the mail. It changes results, and was not built.

## The runs

[The manual](../docs/performance.md#what-does-a-wildfire-cost) has the medians. Both machines had 32 virtual AMD EPYC cores of family 25, and the second had no AVX-512. The first four fires ran side by side.
897f3e2 ran them without their `embers` line, and `fire-2b` only to tick 819, which is ten ticks past its last change of weather. "Before" is fdb42e38 without changes 1 to 9.

| processor seconds | 897f3e2 | before | fdb42e38 | 823a1120, on the second machine |
| --- | --- | --- | --- | --- |
| Santa Ana | 625, 667, 654 | 123, 131, 132 | 101, 106, 105 | 92, 82, 82 |
| `fire-125m` | 526, 539, 545 | 84, 87, 89 | 70, 73, 72 | 62, 54, 55 |
| `ordinary` | 41.7, 44.1, 45.3 | 9.8, 10.7, 10.9 | 8.7, 9.9, 10.5 | 7.2, 7.1, 7.0 |
| `ordinary-bare-300s` | 17.3, 16.3, 18.9 | 4.26, 4.35, 4.68 | 3.04, 3.27, 3.26 | 2.89, 2.40, 2.38 |
| `ordinary` through `up`, on the clock | 12.9, 15.7, 13.2 | | 3.3, 3.7, 3.7 | |
| `fire-2b`, on the second machine | 3,859, 3,538, 3,449 | | | 716, 645, 640 |
| its dearest tick | 16.1, 14.6, 14.2 | | | 1.88, 1.68, 1.65 |
| Camp without smoke, with crowns and embers: 396,465 burnt | | | 8.9, 9.6, 10.1 | |
| with neither: 49,885 | | | 1.21, 1.45, 1.47 | |
| `crowning` without smoke: 861,106 | | | 10.8, 11.7, 10.8 | |
| with neither: 231,067 | | | 2.89, 3.31, 3.23 | |

The first four fires ended with the same digests in the last three columns.

**The one miss** is fdb42e38's 17.6 µs for a burnt cell. 823a1120 meets the target, but not by its code, since that fire has no smoke to paint. The last four fires ran beside fdb42e38's, so that 30 of the 32
virtual cores were busy at first, against 26, and the machine was another. Over half of that fire's time is in walks, rays and ellipses, which wait for the cache and the divider, so we take it to suffer from its neighbours.
That target is met on a quiet machine, and missed by 4% on a full one.

**The default physics looks cheaper than it is.** Its fires run faster, so their paths wait through fewer ticks and fewer changes of weather.

**`fire-125m` burns 4% fewer cells than in 897f3e2, and Santa Ana 2% fewer.** They did so before these changes too. For each burnt cell, fdb42e38's Santa Ana is 6.1 times as quick, and not 6.3.

## How it was checked

`bench/same_fires.py` runs random fires, with irregular weather, wet spells, late ignitions and every kind of live input, in two builds.
160 had 17ac65be's digest in every tick with changes 1 to 9, and 30 more with the final code. They were divided among the three instruction sets.
So had the first 1,500 ticks of the Camp fire, with changes 1 to 9. `fire-2b` was not run in 17ac65be; one of its fires was, for 300 ticks. `bench/fires/crowning.toml` is new, and nothing was tuned to it.
