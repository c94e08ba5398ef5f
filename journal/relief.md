# Relieving a worker faster than a fire grows

**The problem.** With `storm-2b` on 300 workers, one came to hold 17 times the median's cells. A worker's budget for moves
halved whenever a shipment was late, and a busy worker's shipments are always late. Once `bench/balancer` simulated links and
shared cores, it showed the same collapse, and then a second cause: the forecast missed most of the growth at a fast front.

## What we do

1. **The leader estimates each link's speed** (`coordinator/link_budgets`). A shipment's time gives a lower bound, to which the
   estimate rises. It falls only if a shipment outlasts the slowest worker's step, which busy workers cannot explain.
   A budget is that speed times a quarter of the period, or of the longest step if that is longer.
2. **An overloaded worker ships for longer**, by the time that it is above an even share. The tick waits that long for it
   anyway. On a slow link this raises the share of the link that moves get, and on a fast one it lifts the limit for packing.
3. **Growth is forecast in the nearest empty tiles** (`partition/fronts`), so the planner gives those away before they burn.
   The old forecast put it in the nine small squares around each of only 256 patches.
4. **Size and cost have separate trends.** Size is counted exactly and is followed quickly. One short memory for both made
   noise in the costs move a fifth more bytes.
5. **A slice is charged only for tiles that exist**, and not for those that ignite in the same tick.

No loop remains in which overload reduces relief: a busier worker has the same estimate of its link, and more time to use it.

## Figures

`storm-2b` to tick 250 on 300 workers that share cores (`balancer_bench large-storm-crowded`), **simulated**, one seed.
The simulated delay of a receipt was constant for the first two rows and random for the last two.

| | fullest over median cells, from tick 150 | busiest over mean time |
| --- | --- | --- |
| before | 59 | 24.6 |
| with 2, and 1 without the longer shipping time | 3.8 | 4.1 |
| with 1 to 3 | 2.1 | 1.8 |
| with all, and [compact regions](locality.md) | 2.2 | 1.6 |

Over all of `storm-2b`, unforced moves ship 2.3 times the peak state on 80 workers and 2.8 times on 400, also simulated.

With 300 real processes on one 32-core machine that had other work, under `nice`, there were two runs. Both gave the golden totals.

| | fullest over median cells, from tick 150: usually, and at worst | moved, over the last tick's state |
| --- | --- | --- |
| an almost final version, which began with spares | about 2, and 2.49 | 4.2 |
| the final version, with `--use-all-workers` | about 1.8, and **2.87** | 3.0 |

**The second misses the aim of 2.5**, in ticks 167 to 171. Ticks had just become three to four times as slow, and up to 21 workers
held no cells. We suppose that they had lost their cores to the other work, that the balancer took them for slow, and that it
then set aside its limit on a worker's size. We have not shown that. The simulation, whose tile times are less noisy, moves 1.1.

## Two more ways to run away, found on 80 real machines

In some runs of `storm-2b`, one or two workers at the new fire came to hold three times the median's cells, and stepped for 110 to 160 ms for over
a hundred ticks, while others stood idle. The run fell 5 s behind.

- **A compaction move hid the overload.** `balancer_bench large-storm workers=80 threads=5 link_mbit_s=1000` showed the same. An unfinished
  compaction move was kept from plan to plan. The front grew into its range, from almost nothing to 480 MB, and every plan counted on that one slow
  move to relieve the source. Such a move is now given up when either end is more than twice the tolerance above an even share.

  | simulated, one seed | busiest over mean time | the longest step, ms | fullest over median cells |
  | --- | --- | --- | --- |
  | compaction moves are kept | 1.86 | 173 | 5.4 |
  | they are never kept | 1.48 | 137 | 2.6 |
  | given up if the source is overloaded | 1.44 | 91 | 2.5 |
  | **given up if either end is** | 1.43 | 101 | 2.3 |

  The last was also best in two other settings of 80 workers, and made no difference on 40 and 300. On the real machines, the longest stretch with some worker
  above twice the median fell from between 7 and 181 ticks to between 7 and 27.
- **Some budgets were stale.** The median worker could ship 3 MB in a tick, and the lowest 0.8 MB, since one stall halves an estimate and small slices are
  slow to raise it. No budget is now below the cluster's lower quartile. We had taken this for the whole cause, but the floor alone left stretches of 28 to 45 ticks.

We also tried to delete the recentring of split workers, which [costs nothing in the benchmark](locality.md). Without it, workers that all hold parts of two
fires never separate (`BringsWorkersThatAreInTwoPlacesIntoOne`), so it stays.

## Limits

- The estimate of a link can stay too high while its shipments end before the slowest step does.
- Over the whole of `storm-2b` on 400 workers, the fullest reaches 2.8 times the median's cells.
- Nothing foresees a cost that appears on tiles that are there already, such as the two towns'.

## Planning without a measurement

After a restart or a takeover, an ignition used to start a plan before any sample had come. Every range looked empty, so they
were merged, and 58% of the state moved in one tick. The balancer now starts from the load in the manifest. After a takeover that
may be old, so until the first sample it moves only the blocks that ignite, and it never halts a run on the manifest's figures.

A source for which `ignites()` stayed true was counted again in every tick. On 24 simulated workers the busiest took 3.0 times
the mean. A tile now counts as new only if it did not ignite in the tick before and the forecast lacks it, which gives 1.1.
