# A stall on the links was taken for work, and called in every spare

**How it showed.** With two replicas on a busy machine, ten fault trials waited in vain for only eight shards to be in use. All spares had joined
a tiny fire, mostly at tick 15, and stayed. Two of these trials [had failed before](../replicas-set-aside.md), when we [did not learn why spares joined](bug-spares-stay-in-use.md).
A fire whose steps took 3 ms in all was forecast at 140 to 730 ms in five starts of six.

**Cause.** The leader adds to the tiles' costs [the part of the markers' round trip that the steps do not explain](../bulk-bytes.md), once for each thread in use.
So a delay of a tenth of the period always asked for more workers than there were, however little they sent. The running mean also began at its first sample,
which is usually the slowest. The same costs decide whether there is time for two replicas.

**Fix.** Tiles are charged only for a delay that they can have caused.

| change | what it does to the charge for each thread, in the unit tests |
| --- | --- |
| The delay is capped at what the median worker's traffic would take at 16 Mbit/s | 1 ms instead of 137, for 2 kB in a tick and a round trip of 300 ms |
| The mean starts at 0 | 5 ms instead of 80, after a first round trip of 185 ms |
| It falls by a half and rises by a sixteenth, since a full link delays every tick | under 4 ms instead of 15, if every second round trip takes 85 ms |

With only the first two, spares no longer joined at the start, but still joined a fire with many embers after 50 to 130 ticks.

**A wrong guess.** We first blamed a preemption in a tile's first step, which no earlier step can expose. Capping that step's cost seemed to help, but only
because the machine had become less busy. The forecast was as wrong as before, and we dropped the change.

**Tests.** `LinkBudgetsTest` has a case for each row.

**Cost.** Behind links that are full in only some ticks, fewer spares join. We did not repeat the runs of `storm-120m` at 200 Mbit/s.
