# Keeping each worker in one place

Large workers now tidy only where [that repays the shipping](shared-hosts.md).

**The problem.** A worker exchanges frames in every tick with everybody within reach of any of its ranges. The balancer gave
excess load to whoever had the most room, so workers came to hold scraps of several fires. On `peak-2b`, 80 workers had 19
neighbours each, where one range each, cut afresh every 10 ticks, has 11.6. But that cut moves 12.6 times the peak state.

## What we do

1. **Each worker has a centre** (`partition/locality`), the median of its load. The six workers whose centres are closest
   to a point are *near* it. Counting workers needs no length scale, so it works for small and large regions alike.
2. **Excess goes to near workers first**, and distance from the target's centre is part of a move's price.
3. **If they have no room, a distant worker is emptied** into the workers around it, and starts again where the excess is
   (`free_workers` in `partition/compaction`). Only an overload that remains after this goes to any worker with room.
4. **Outliers are shed** to the workers near them. Where many workers have outliers and none is centred, some are
   centred there, and their old regions become the outliers.

Compaction is left undone if the worker's link would need more than 48 ticks for it.

## Before and after

**Every figure is simulated**, by `balancer_bench large-peak large-storm workers=N threads=T`, one seed each. "Before" is commit
6060602, and "after" also has the changes in [relief.md](relief.md). Links have 2 Gbit/s, or 10 for 24 workers and fewer.
Imbalance is the busiest worker's time over the mean, summed over ticks. Messages are embers sent to other workers, in thousands
for each worker and tick. Bytes moved are over the peak state.

| scenario | workers x threads | neighbours | messages | imbalance | bytes moved |
| --- | --- | --- | --- | --- | --- |
| `peak-2b` | 4 x 24 | 3.0 to 2.9 | 1,438 to 1,278 | 1.05 to 1.03 | 0.2 to 1.1 |
| | 24 x 16 | 10.4 to 8.8 | 721 to 698 | 1.07 to 1.08 | 1.0 to 1.9 |
| | 40 x 10 | 14.0 to 11.4 | 543 to 505 | 1.08 to 1.09 | 1.4 to 1.7 |
| | 80 x 5 | 19.1 to 14.6 | 328 to 311 | 1.10 to 1.12 | 1.5 to 1.8 |
| | 400 x 1 | 46.2 to 35.2 | 80 to 78 | 1.20 to 1.20 | 3.3 to 2.4 |
| `storm-2b` | 4 x 24 | 3.0 to 2.9 | 2,454 to 1,485 | 1.24 to 1.04 | 0.3 to 1.0 |
| | 24 x 16 | 13.3 to 10.1 | 915 to 863 | 1.32 to 1.10 | 1.1 to 2.1 |
| | 40 x 10 | 20.4 to 14.7 | 667 to 604 | 1.48 to 1.21 | 1.6 to 2.2 |
| | 80 x 5 | 28.1 to 21.5 | 377 to 358 | 1.46 to 1.26 | 2.6 to 2.3 |
| | 400 x 1 | 87.7 to 59.4 | 87 to 86 | 2.59 to 1.79 | 5.1 to 2.8 |

Messages fall little, because an ember flies about as far as a region is wide. The price is more bytes moved on small
clusters, and 4 to 5 ranges for each worker where there were 2 to 4.5. A plan for 400 workers took 17 ms of a busy machine's
processor time, where it took 7 to 11.

## What each part is worth

Each cell has the imbalance, the bytes moved, and the neighbours and the ranges of a worker, by `balancer_bench` with that part left out.
They are means of two seeds, which differ by up to 0.04, 0.2, about 1 and about 0.3. In the rows without `merge_segments` they differ by more.

| `peak-2b`, without | 40 x 10 | 80 x 5 | 300 x 1 |
| --- | --- | --- | --- |
| nothing | 1.11 / 1.49 / 11.3 / 3.9 | 1.12 / 1.83 / 14.8 / 4.1 | 1.17 / 2.23 / 29.2 / 4.3 |
| `merge_segments` | 1.09 / 1.32 / 13.3 / 10.2 | 1.10 / 1.59 / 18.2 / 10.5 | 1.16 / 1.99 / 34.2 / 10.1 |
| `free_workers` | 1.10 / 1.55 / 11.4 / 4.0 | 1.11 / 1.77 / 15.4 / 4.4 | 1.17 / 2.19 / 30.8 / 4.4 |
| `shed_outliers` | 1.09 / 1.42 / 11.3 / 3.7 | 1.11 / 1.71 / 15.7 / 4.0 | 1.17 / 2.17 / 33.3 / 4.2 |
| recentring | 1.10 / 1.46 / 12.2 / 4.1 | 1.12 / 1.79 / 15.2 / 4.2 | 1.16 / 2.25 / 29.1 / 4.2 |
| recentring and `shed_outliers` | 1.09 / 1.40 / 11.4 / 3.8 | 1.11 / 1.73 / 15.6 / 4.2 | 1.17 / 2.19 / 32.4 / 4.3 |
| recentring and `free_workers` | 1.10 / 1.47 / 13.1 / 4.4 | 1.11 / 1.64 / 18.1 / 5.0 | 1.18 / 2.12 / 38.8 / 4.9 |
| all but `merge_segments` | 1.09 / 1.35 / 12.3 / 4.1 | 1.11 / 1.63 / 17.2 / 4.3 | 1.17 / 2.04 / 41.6 / 4.8 |
| all four | 1.09 / 1.12 / 15.7 / 9.7 | 1.11 / 1.37 / 23.2 / 14.2 | 1.18 / 1.74 / 66.9 / 16.4 |
| those, near workers and the price of distance | 1.07 / 0.55 / 26.1 / 4.4 | 1.09 / 0.66 / 48.6 / 5.0 | 1.15 / 0.90 / 180.3 / 5.6 |

| `storm-2b`, without | 40 x 10 | 80 x 5 | 300 x 1 |
| --- | --- | --- | --- |
| nothing | 1.22 / 1.89 / 14.4 / 4.4 | 1.26 / 2.28 / 21.5 / 4.6 | 1.62 / 2.71 / 48.8 / 4.6 |
| `merge_segments` | 1.22 / 1.63 / 17.1 / 14.0 | 1.25 / 2.14 / 25.5 / 11.8 | 1.58 / 2.49 / 57.7 / 12.6 |
| `free_workers` | 1.21 / 1.89 / 14.9 / 4.5 | 1.24 / 2.21 / 22.2 / 4.8 | 1.60 / 2.60 / 50.6 / 4.9 |
| `shed_outliers` | 1.22 / 1.74 / 15.4 / 4.5 | 1.27 / 2.16 / 22.6 / 4.4 | 1.59 / 2.64 / 51.0 / 4.5 |
| recentring | 1.19 / 1.80 / 14.5 / 4.6 | 1.27 / 2.31 / 21.5 / 4.6 | 1.62 / 2.74 / 48.6 / 4.7 |
| recentring and `shed_outliers` | 1.20 / 1.77 / 14.7 / 4.2 | 1.25 / 2.18 / 22.0 / 4.5 | 1.61 / 2.62 / 51.4 / 4.5 |
| recentring and `free_workers` | 1.22 / 1.64 / 16.1 / 4.5 | 1.25 / 2.08 / 23.7 / 4.9 | 1.64 / 2.57 / 54.2 / 5.0 |
| all but `merge_segments` | 1.18 / 1.67 / 16.6 / 4.6 | 1.23 / 1.99 / 24.3 / 4.7 | 1.66 / 2.43 / 56.5 / 4.9 |
| all four | 1.19 / 1.31 / 21.1 / 15.1 | 1.24 / 1.84 / 33.1 / 14.9 | 1.61 / 2.11 / 82.0 / 17.0 |
| those, near workers and the price of distance | 1.16 / 0.99 / 35.3 / 6.0 | 1.22 / 1.14 / 69.8 / 6.3 | 1.59 / 1.41 / 275.0 / 7.9 |

No part improves the balance. Recentring and `free_workers` stand in for each other: either can go, but not both.

## Options, and what failed

These were measured on earlier versions and on coarsened maps (`coarsen=2` or `4`), so they compare only with each other.

| `storm-2b` on 400 workers | neighbours | bytes moved |
| --- | --- | --- |
| near workers first, and nothing else | 67 | 2.8 |
| and shedding outliers beyond 1.3 times the near workers' distance | 62 | 3.4 |
| and emptying workers instead | 62 | 3.0 |
| and both | 56 | 3.7 |

- So workers are emptied, and outliers are shed only beyond 2.5 times that distance.
- **The tolerance follows the measured imbalance.** Where fronts keep the busiest worker far above the mean, trimming the
  others to 3% gains nothing. With a fixed tolerance the same trial moved 3.4 times the state instead of 2.9.
- **An emptied worker became the busiest.** It received costly tiles as fast as it shipped cheap ones. Holding its slices back
  until it has room took `peak-2b` on 80 workers from an imbalance of 1.16 to 1.13.
- **We had not expected a place without a centre.** With 16 workers that each held half of two fires, all were centred on
  the first, and the outliers had nowhere to go. That is why rule 4 moves centres.
- **Compact regions separate cheap tiles from costly ones**, so a worker in a fire's interior had 3 times the median's cells.
  A target is now filled to at most 1.75 times its share of the bytes, unless time demands more. A limit of 1.5 moved
  4.1 times the state instead of 2.8.
