# What an unpaced tick waits for, and why the wildfire is hardly cheaper

**The problem.** Unpaced, the model's own code got under half of the cores. `storm-120m` took 0.77 of the saving `peer`'s time, for a target of 0.65, and `light-120m` 1.07, for 0.9.
`fire-125m` was to spend half as many core-seconds outside its model, and a burnt cell in a strong wind was to take 14 µs in place of 22. No digest was to change.
**All of these are still missed**, since the changes gain only 3 to 6% each where they apply. The `peer` was not run again.

## Where a tick's time goes

Workers noted when each stage of each tick ended. These are milliseconds for the mean worker in the mean tick, the median of three runs, on a quiet machine of 32 cores of family 25, without AVX-512.
Hotspot had 4 workers of 6 threads. The fire had 4 of 2, with all roles held to 8 cores, and two other such runs beside it. The branch `step-trials` has the marks and the switches.

| before the changes | `light-120m` | `storm-120m` | `fire-125m` |
| --- | --- | --- | --- |
| stepping tiles, with their messages and digests | 16.3 | 22.8 | 12.0 |
| waiting for the slowest worker | 2.1 | 2.3 | 3.4 |
| the last flush, and until the loop knows that the step has ended | 1.1 | 0.7 | 0.4 |
| from the slowest worker's end until the tick is whole | 1.7 | 0.8 | 0.1 |
| weighing and indexing the messages, listing the work, waking | 0.7 | 0.5 | 0.4 |

So with no waiting at all, light would take 0.75 of its time, storm 0.84 and the fire 0.73. The targets for the first two ask for 0.84.
Over a third of that waiting is for the slowest worker. In the fire it is 1.1 to 1.3 times the mean in every stretch of 15 ticks, before and after a change of weather alike,
which looks like [the cores' own noise](balancer-noise.md). Sampling the load every 15 ms in place of 40 did not lessen it.

## What each change to the runtime gained

Seconds to finish in those three runs, and etcd's processor seconds.

| | `fire-125m` | its etcd | `light-120m` | `storm-120m` |
| --- | --- | --- | --- | --- |
| an entry every 10 ms, as before | 13.3 to 14.4 (six runs) | 9.3 to 9.8 | 12.4, 12.5, 12.4 | 25.5, 23.2, 23.1 |
| **two entries for each lookahead of 80 ms** | 12.7, 13.5, 12.5 | 5.2 to 6.0 | 12.0, 12.2, 12.4 | 25.5, 22.7, 23.2 |
| and a lookahead of 120 ms | 12.8, 13.1, 13.1 | 4.6 to 5.0 | 12.8, 11.7, 12.1 | |
| and one of 200 ms | 12.8, 13.3, 12.4 | 3.9 to 4.1 | | |
| two entries, and messages leave from 320 KiB, not 640 (storm: 240) | | | 11.6, 12.0, 12.0 | 24.9, 24.1, 21.1 |
| from 160 KiB | | | 12.4, 11.8, 12.4 | |

- **Fewer entries** take 6% off a run whose cores are all in use, and next to nothing off one that has cores to spare. A command in an unpaced run may wait 30 ms longer for its entry.
  A longer lookahead saves etcd a little more, but no time, and would delay inputs and moves.
- **Earlier messages.** A thread of these runs makes about 700 KiB in a tick, so nearly all of it left as the step ended, through the worker's one loop.
  With 320 KiB, light's tick is whole 0.4 ms sooner and its last flush is 0.15 ms shorter, but there are twice as many batches to weigh and index, which takes back 0.2 ms. With 160 KiB those cancel the gain.
  Storm's runs differ too much to show anything. On [real machines](real-runs-ahead.md) it made a late tick 6 ms longer, so 640 KiB is back.

The rest were measured by running `reference` in both builds at once on one core of a busy machine with AVX-512. Every tick's digest was the same. The figures are user time over that of the build before.
Differences of 1% are noise. All together, `windy` takes **0.95** of its time, and `ordinary` 0.98.

| | `windy` | `gusty`, 330 ticks | `fire-125m`, 200 ticks | light, a quarter |
| --- | --- | --- | --- | --- |
| **A ray's step has both coordinates in one register**, and no branch for its stretches | 0.94 | 0.94 | | |
| **No half of a pair is written to memory** | 0.99 | 1.01 | | |
| **The valleys' noise keeps its corners.** It saves 0.9 s once, at the start | | 0.86 | 0.92 | |
| **A cell's messages are sorted by rank** | | | 4.2% of a profile became 3.4% | |
| **A block's strips are fetched ahead.** Their headers were 1.3% of a profile of four workers | | 1.00 | 1.00 | 0.99 |

## What failed

| | `windy` | `gusty` | `fire-125m` | light |
| --- | --- | --- | --- | --- |
| Compiling paths, rays and ellipses for AVX2, which would need a second copy of them | 0.96 | 0.96 | 0.98 | |
| No branch for a ray's stretches, alone | 0.99 | 1.00 | 1.00 | |
| Keeping the ways that were found lately (`step-recall`) | 0.98 | 1.00 | 1.01 | |
| And the timings of long lines | 0.99 | 1.00 | 1.02 | |
| A table of plots that is twice as large | 1.00 | 1.00 | | |
| Walks with both coordinates in one register (`step-walks`) | 1.00 | | | |
| And fetching a long line's plots ahead | 1.01 | | | |
| Skipping the series where the ellipse is sure to be the narrowest (`step-walks`) | 1.00 | | | |
| Huge pages for the heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | | 0.98 | **0.95** | 0.97 |

**The worst guess was that repeats were worth saving.** In `windy` a quarter of the settlings repeat a recent one to the bit, and so do a third of the walks. But saving them gained 1%.
We suppose that a repeat is nearly free already, since its plots are in the cache and its branches are known.

Huge pages do gain, but that switch is for the whole process, and would round a small worker's memory up. Slabs of huge pages for tiles that vary in size are the way to try.

## What is left, and how near the limit that is

**A burnt cell in a strong wind** (`bench/fires/windy.toml`) has 2.3 paths settled, by 6.9 rays of 16 steps each, and 22 lines walked, of 10 plots each. It needs 5.1 ellipses worked out, and 400 waiting paths carried on.

| share of a profile | now | its limit |
| --- | --- | --- |
| rays | 21% | A step is one chain of about 100 cycles: the plot, a root, two divisions, and the choice of the next plot, which cannot be guessed. Its 150 instructions alone would take 35 |
| walks | 24% | About 50 cycles for a plot, of which three tenths wait for the table of plots. The chain from border to border is 12 |
| ellipses, and finding their ground | 9% | Three series whose bits are fixed |
| carrying waiting paths, with their copies and digests | 13% | Near what memory allows. They are part of the digest |

Only stepping the rays of several paths side by side would break that chain. A tile that settles any has 17 in a tick, in order of time, and each can spare the next. If all rays and walks cost half, a cell would take 0.74 of what it did, and the target is 0.64.
So the target needs fewer paths, which changes results.

**The fire outside its model.** On 8 cores with AVX-512, before the changes, 35 of 69 core-seconds were the model's. The rest were messages 6, digests and copies 3.3, other work for tiles 4, etcd 6, the kernel 4, and idle cores, loops and the other roles 11.
etcd is now about half of that. Halving the whole needs the idle time gone too, and so workers that share tiles within a tick.

**Hotspot.** `light-120m` spends 18 ns on an ember outside the model, in eight passes of which posting is 6, and hashes its tiles at 42 GB/s. [Earlier trials](step-roofline.md#what-each-change-gained) got 1 to 3% from each of those two.
Two small things are untried. The loop weighs each received buffer twice, which is 0.3 to 0.5 ms of light's tick. And a tick that moves 5 MB of tiles is whole 1 ms later, since they are taken in only once their sender's last frame has come.
