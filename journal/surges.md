# Foreseeing a cost that spreads

**Problem.** On 1,000 simulated workers, the busiest took 2.8 times the mean in `storm-2b`. A tile in one of its two towns costs fifty times its neighbour, so twelve are a worker's whole share,
and the worker next door owns hundreds that are still cheap. A sample is 8 to 11 ticks old when it is used, and by then the town has spread over several rows of them.

## The first version, which failed on real machines

Tiles whose cost doubled between two samples, to four times the mean or more, were a surge. The forecast put half of their cost on the nearest cheap land, over six times the area that
their speed suggested. That land was then shared out beforehand. Commits 4f974f26 and 5e62da67 have it.

These are single runs of `balancer_bench large-storm workers=1000 sample_age=8`, which is the lookahead of one replica. [balancer.md](balancer.md) explains the columns. Planning was timed on a busy machine.

| | usual | max_ms | moved | plan_ms |
| --- | --- | --- | --- | --- |
| before | 2.83 | 112 | 3.3 | 42 |
| surges, at 0.8 of their cost on twice the area | 1.90 | 116 | 3.7 | 43 |
| at half, on 4 times | 1.88 | 142 | 3.7 | 43 |
| at half, on 8 times | 1.85 | 159 | 4.0 | 46 |
| on 6 times, and a front is any patch that grows by a tenth, not a fifth | 1.81 | 94 | 3.8 | 43 |
| **and fronts are followed in 8,192 squares, not 1,024** | 1.79 | 89 | 3.7 | 51 |
| and a front's growth is spread more thinly | 1.88 | 107 | 3.7 | 55 |
| or instead fronts get a margin like that of surges | 1.75 | 96 | 3.8 | 88 |

With a sample's age of 6 it went from 2.48 to 1.68, and with 13 from 3.67 to 2.29. But on [300 real machines](router.md#on-300-machines) it moved 14.1 times the peak state in place of 5.4.

## What the noise is

Tiles are timed by the wall clock. Reading a thread's processor time is a system call, and a tile takes 20 µs. We dumped the samples of 30 real workers on eight busy cores (`storm-60m`).
In about one sample in twenty, some piece cost 200 to 800 times the mean. The timer believed a new tile's first step in full, and any stall that hit one tile in two ticks running.

The bench's `theft=1` adds such noise, and `large-cloud` is `storm-600m` on 300 machines that have it, with spares. Long stalls are fitted to the bare lockstep. **The short stalls, their recurrence and the
cost of new memory are guesses**, and we have not confirmed the cause on the machines that failed. A byte shipped cost each end 3 ns in this table; 12 ns was measured later, and is what the bench has now.

| `large-cloud`, bytes moved over the peak state; one seed | without surges | first version |
| --- | --- | --- |
| no stolen time | 2.7 | |
| stalls, and speeds that drift | 3.2 | 3.9 |
| and new memory is slow | | 4.5 |
| and three stalls in ten recur in the same tile | **6.5** | **18.6** |
| real machines | 5.4 | 14.1 |

So independent stalls do not reproduce it, as we had guessed that they would. The finer fronts alone change nothing.

## What we do

Each row adds to the one before, in `large-cloud` with 3 ns a byte.

| | usual | moved |
| --- | --- | --- |
| the first version | 2.15 | 18.6 |
| a surge takes three pieces in one square, none of them growing, and its margin is bounded (`surges.cpp`) | 1.88 | 9.6 |
| the timer believes a lone rise only by degrees, and a shared one at once (`tile_timer.cpp`) | 1.78 | 7.0 |
| a surge must matter to a worker, and the tolerance is doubled | 1.73 | 3.2 |
| a lone rise starts at 100 µs, not 250 | 1.73 | 2.9 |
| *for comparison, without any of it* | 1.99 | 6.5 |

Replayed, the 30 real workers' samples gave no surge before their town appeared. Their noise was 0.06 to 0.10, and the bench's is 0.065.

That version had only 1.91 on 1,000 quiet workers. Each of these was tried on it alone, with one seed. Chance is about 0.04, since it matters greatly whether a town appears in one worker's region or in four.

| | usual | moved | kept |
| --- | --- | --- | --- |
| as it was | 1.91 | 2.8 | |
| the tolerance is not doubled | 1.85 | 3.6 | it now grows with the noise |
| fronts get a thin margin, three times as deep | 1.85 | 2.8 | yes |
| surges get two rings, a dense one and a wide one | 1.85 | 2.8 | yes |
| growth is placed up to 12 squares away, not 6 | 1.90 | 2.7 | yes |
| planning for 5 ticks ahead, not 2 | 1.86 | 2.9 | no: with 4 it was 1.91 |
| growth is overrated by 1.7, not 1.25 | 1.89 | 3.0 | no |
| a surge needs only twice the mean's cost | 1.90 | 2.8 | no |

The margin of fronts took `flash` from 1.16 to 1.19, and `thin-front` from 1.21 to 1.24. So it applies only as the measured imbalance goes from 1.22 to 1.4, and so does the wider tolerance.

| `large-storm workers=1000 sample_age=8` | usual | max_ms | moved | plan_ms |
| --- | --- | --- | --- | --- |
| before | 2.83 | 112 | 3.3 | 42 |
| **now**, with three seeds | **1.76, 1.77, 1.79** | 133, 109, 95 | 3.3 | 57, on a busier machine |

The aim of 1.8 is met narrowly. Almost the same code gave between 1.72 and 1.80 in other runs, and 1.73 [with seats](groups.md).

In eight trials on 24 workers, `usual` rose by at most 0.01. `specks` fell from 1.38 to 1.34, and moves a tenth more. The others move between 8% less and 3% more.

**Slices matter more than all this on one-core machines.** With 12 ns a byte, `large-cloud` has 2.8 with slices of 4 MiB, 2.2 with 1 MiB and 1.9 with 400 kB.

## A change of weather

In `balancer_bench gale`, one of two fronts becomes seven times as costly, and says so 100 ticks ahead, as `expect_cost` does. On 64 workers the longest step is then 51 ms, and 75 without the warning; an even share is 28.
The price is 4.1 times the state moved in place of 2.3, and ticks during the warning that are nearly as long as those in the gale. The first sample of the gale can miss a quarter of its cost, which causes one burst of needless moves.

## Two old bugs that this showed

Both made `FarTooSlowLink.ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted` fail once the moves had changed.

- A full worker with time to spare made room by giving tiles to a slow one, which gave them back, for ever. It now makes room only if its tiles are cheaper.
- With the moves gone, every checkpoint was abandoned after 10 s, because the first part on a link of 8 kB/s took longer. A link that is known to be slow now gets the usual timeout, which doubles.

## What is left

- Nothing can show a new town in time, so one worker may step for 120 ms for a few ticks. A costly ring that runs inwards at 3.6 tiles a tick gives 2.6 times the mean.
- We did not try changing the table of a sealed tick, nor sampling every second tick, which would add 2,500 profiles a second at the leader.
- Neither the bench nor the simulator has tiles of varying size.
