# Balancing on cores whose speed jumps

**The problem.** The balancer was tuned in a simulator whose workers' speeds wobbled by 3%. On a quiet cloud machine
(32 virtual cores, 24 workers) the busiest worker took 1.3 times the mean. Worse, on a load that never changes and was cut
evenly, it was 1.30 with balancing and 1.16 without. The balancer was doing harm.

**What the workers' own times showed.** One worker's time for a tile, in microseconds, in consecutive paced ticks:

    33 33 33 33 24 34 21 22 20 20 20 20 21 20 20 36 33 33 25 25

A core has a usual speed, and spells in which it is up to 1.6 times as fast, presumably while its other hardware thread
is idle. The correlation between a worker's times is 0.67 one tick apart and 0.11 eight ticks apart (unpaced), so a spell
is over by the time that a move answers it. The balancer gave load to workers that were about to be slow again.
Pinning workers to virtual cores changed nothing (1.219 against 1.216 paced). The time for a tile's digest follows the
spells closely, with a correlation of 0.94 unpaced and 0.82 paced.

**What we do** (`grid/tile_timer`). The slowest worker sets the pace, so a tile is charged what it takes at the slow end
of its worker's last 160 ticks. The speed of the moment is read from the digests.

Busiest over mean, summed over ticks 50 onwards, and in brackets the bytes moved over the peak state. **One run each**,
and each column on a different machine of the same kind. "Late valleys" is `valleys-120m` from tick 675.

| | times as measured | speed from the tiles' times | **speed from digests** | no balancing |
| --- | --- | --- | --- | --- |
| steady load, unpaced | 1.30 (0.99) | 1.19 (0.13) | **1.17 (0.28)** | 1.14 to 1.16 |
| steady load, paced | 1.27 (0.82) | 1.23 (0.12) | | 1.22 |
| late valleys, unpaced | 1.27 (1.69) | 1.32 (0.69) | **1.18 (0.85)** | |
| late valleys, paced | 1.30 (1.70) | 1.36 (0.72) | **1.23 (0.95)** | |
| `valleys-120m`, unpaced | | 1.36 (1.13) | **1.21 (1.21)** | |
| `flash-100m`, unpaced | | 1.43 (1.58) | **1.18 (1.62)** | |
| `light-120m`, unpaced | 1.35 (5.0) | 1.33 (1.41) | **1.29 (4.0)** | 2.36 |

On the last machine, late valleys unpaced gave 1.26 with the correction turned off, and 1.19 with steps taken to follow
digests fully instead of by 0.8.

**The wrong turn** is the middle column. It read the speed of the moment from the tiles themselves, since most cost what
they did a tick ago. It was right in the simulator and on a steady load. But a real front makes a run of tiles costlier by
degrees, which passed for a slow spell and was never charged. The simulator's fronts had arrived all at once. Once they
climbed by degrees, it showed the same fault (1.29 with no noise at all, against 1.11 from digests).

Longer averages and a wider tolerance, without any correction, only made it worse (1.30 to 1.32 against 1.27).

An unpaced run on one machine [now does follow the spells](one-machine.md), which last longer there.

**What is left.**

- The aim of 1.15 in 95% of paced ticks is **not met** on this machine: late valleys has 1.34. A steady, evenly cut load
  has 1.28 to 1.39 there, so we doubt that any balancer could meet it. Over the whole of that run, the busiest worker
  did 1.04 times the mean.
- `light-120m` still moves four times its state. Its steps seem to wait for memory, and vary in ways that digests do not.
