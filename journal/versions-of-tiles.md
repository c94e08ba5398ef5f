# Versions of the tiles

A worker that [computes ahead](two-cursors.md) has stepped up to seven ticks beyond the published one, and a query must still see the
published one. A prototype copied every awake tile in every tick. It took 3.7 times the memory, with no bound, made steps 1.22 times as long
for the storm and 1.31 for the wildfire, and had to turn compaction off.

All times below are from a machine of 32 cores with a load of 50 to 150. `versions_bench` steps two shards in turn, tick by tick, so that the load
slows both alike, and gives the median ratio of their processor times. Ratios from separate runs were useless: the same step took 95 to 146 ms.

## The design

A version is a copy of the index, so it holds a slot exactly if it points to it. A step looks a block up in the newest version, and copies each
tile that is there too. The old slot goes on that version's list. When a version is released, each slot on its list goes to the next older
version if that points to it, and is free otherwise. This is how ZFS frees the blocks of a snapshot, with a comparison of pointers in place
of birth times.

- Versions may end in any order, so a checkpoint's pin keeps one copy alive, and not all the later ones as in the prototype.
- A count in each tile would have cost a cache miss for each tile, twice a tick, on the thread of the event loop. We did not build that.
- Compaction moves the live tiles out of a slab, and the slab goes when its last version does.
- The sizes that the balancer and the limits see do not depend on versions. So no run overflows that did not before.
- A snapshot is a pin and an inbox. Its own copy-on-write, with a mutex for each chunk, is gone.

A version holds no inbox. To become the live state again after a loss, it needs the inbox and the sums beside the index, and nothing more,
since the tiles are whole. A snapshot already pins its inbox in that way.

## Making them cheap

| a step with versions, over one without; two series | storm, 8 versions | `light-120m`, 3 versions |
| --- | --- | --- |
| **`memcpy` just before the tile's step** | 1.13, 1.13 | 1.34, 1.32 |
| `rep movsb` in its place | 1.12, 1.12 | 1.30, 1.27 |
| `look_ahead()` also prefetches the next tile's new slot | 1.10, 1.09 | 1.33, 1.43 |
| `look_ahead()` writes the next tile's copy during the sweep | 1.19, 1.18 | 1.78, 1.75 |

We expected the copy in the sweep to be free, and it was the worst. Its loads miss the cache and hold up the model's own, where a prefetch
does not. Models change their tiles in place, so none can write its result straight to the new slot. The other two gain three points at most,
for inline assembly or for a second prefetch in every model's inner loop, and we kept `memcpy`. [The patch](versions-of-tiles.patch) has all four.

The wildfire gained from **sharing planes**. The planes of a tile with a memo now lie in a slot of their own, and are copied only when the model
first calls `cells()`. If it then says that they are unchanged, the copy is dropped. The wildfire asks for them only when a cell catches or
changes its phase. Slots from the heap go into a stock, by size, so that a copy calls no allocator.

| `fire-125m` | the prototype | now |
| --- | --- | --- |
| a step with versions | 1.31 | 1.07, in ticks 280 to 330 |
| the tiles with 8 versions, over the tiles alone | 9 | 5 |
| four workers' peak memory, over that without a lead | | 1.98: 1,370 MiB against 693 |

The storm's workers peak at 3,140 to 3,490 MiB under the forecasters' load, against 1,080 without a lead. A version is released as soon as the
next tick is due, and the step that begins at that moment reuses its slots. Waiting for the log to record the tick would keep one copy more.

Without versions, `reference` takes the same processor time as before: 8.5 s against 8.7 for the wildfire, and 3.8 against 4.0 for the storm.

## When a worker steps early

It does so only if the step would end no later than one that began when due, and copied nothing. So it never falls behind through copies.

**The cost.** We first timed the copies themselves. They took 39% of a storm's step that they lengthened by 8%, because the copy is what waits
for the tile to come from memory. Now the cost is a share of the whole step. It starts at a quarter, and is measured whenever a step with copies
follows one without.

**Cold pages** were the larger cost, and no benchmark of steps showed it. In a cluster, steps took 300 to 470 ms each time that the lead grew,
and clients saw gaps of 330 and 480 ms where the old build had 200. A virtual machine takes 4 to 10 ms over the first touch of each MiB.
Our first remedy let a worker pay for that whenever it had the time in hand. It then spent 400 ms of a reserve of 600 on one copy. Now the thread that
[warms pages](spare-pages.md) keeps one version ahead, and a worker waits for it. It also leaves the checkpoint its share, without which one step
took 561 ms. Tiles from the heap cannot be warmed. Their versions are smaller, and showed no such steps.

**Memory.** Versions get five twelfths of the free memory, less the sent log and the frames that are kept for replicas. That leaves the answers and a
rebuild their shares, or one tick its half for new tiles. At each boundary the oldest versions go until the rest fit. The full lead so needs a
`--worker-memory` of about 20 times the tiles, of which it uses 9. Nothing is set aside for relayed frames, which may take an eighth: the limit holds
unless those, the answers, a rebuild and a checkpoint are all near their largest at once.

A step beside a snapshot makes a third copy: the tiles, the pinned ones and the chunks. Releasing the pin chunk by chunk would not help, since a
slab is freed only whole. So a worker without that room packs its chunks before it steps on, and so does an unpaced one, which has nothing to gain.
So does one that would copy onto cold pages, since that [took 1.5 s on real machines](real-runs-ahead.md).

## Queries

A capture is an urgent job, which threads take up between two tasks of a step. These runs had the forecasters, and other work on the machine:

| the storm on 4 workers, ms | median | p99 |
| --- | --- | --- |
| at first, on a busier machine | 21 | 1,591 |
| the time beside a step no longer counts against the boundary's | 7.2 | 188 |
| large windows too go beside a step, and pause only if they pass its allowance; no cold pages | 6.2 | 39 |
| the checkpoint keeps its warm pages; two runs, as the machine became quieter | 4.2, 1.8 | 38, 19 |

**A worker that is not ahead still lets a capture end before it steps**, with the same bounds as before. We had meant to delete that. But a query
that is pinned at the boundary makes the step copy what it reads, and one sampled view of the whole fire reads nearly every tile. That costs a tenth to a
third of the step, to save a wait for a capture whose processor time must be spent in any case. A worker without room for the copy would also need the wait,
and so would guarantee 29. This is by arithmetic: we did not race the two in a cluster.

Nor does an idle thread repeat the task of one whose core was stolen. A step keeps its input only when it is early, and then the reserve hides the theft.
