# Sweeps in place, and cheaper messages

## The problem

At 897f3e2 a hotspot cell of 32 rounds took about 3.6 ns in `reference`, of which the rounds need 1.45. An ember took 43 ns between
its cell and its target. The rounds [may not be touched](hotspot-kernel.md), so the rest had to go, and preferably for every model.

## How it was measured

The machine was overloaded throughout, and has no performance counters. Old and new ran **at once on one core**, and their user times
were compared; one pair of runs each. "Storm" is `storm-120m` at tick 500, scaled to 38 million cells, and "light" has 26 million cells of one round.
The old program is 48d4f15, whose step is that of 897f3e2. Two identical programs differed by 0.5%, but the same pair moved by up to 8 points from one quarter of an hour to the next, with the load on the core's other thread.

| after | storm | light |
| --- | --- | --- |
| all the planned changes, as first written | 0.90 | 0.89 |
| without the two mistakes of the compiler below | 0.81 to 0.90 | 0.84 to 0.87 |
| prefetches spread over the rounds (0.96 and 0.93 of the row above, in the same run) | 0.73 to 0.77 | 0.72 to 0.81 |
| a table for a task's slot; a ring's hole worked out only where it matters | no difference that we could measure | |

The first row's changes were not timed one by one. By `perf`, the rounds are now 52% of storm's time, which is their limit of 1.5 ns.

Life, on random soups of 0.4 and 3.6 million cells, takes 0.30 and 0.37 of its time, from `activate_where()`. With the cheaper checkpoints, all roles together took
78 processor seconds against 102 over the first 350 ticks of `storm-120m` on 4 workers of 6 threads: 0.77, where the target is 0.65. The workers took 60 against 76. That is a single pair of runs, side by side, which both
fell behind the pace; two more pairs were starved and did not finish. Unpaced `storm-120m` and `valleys-120m` were not measured, nor was the cost of carrying a message, nor which machines to choose.

## What was changed

- **`Tile::sweep()`** gives each vector's neighbours while the model overwrites the plane. It remembers one row, where `before()` copies 16 KiB.
- **`Tile::send_lanes()`** interleaves vectors into the same list that `send()` fills. Separate arrays for x, y and the payload would save six
  shuffles for 16 messages, but would have changed the seam between model and runtime for next to nothing.
- **Posting a message stalled the processor.** Its two words were stored and at once read back as one, for the ledger's hash. That was 60% of the function's time.
- **Arrivals are placed by their rank in a bitmap**, and the few that share a cell are inserted afterwards. With more than 12 of those, the radix sort is used as before.
- **A ragged tile lists the vectors that have each fuel**, and takes only those through its rounds. Whole rows at a time, as in a solid tile, would have wasted half of a tile on a front that runs north to south.
- `activate_where()` packs 16 cells at a time.

## Wrong guesses

- **GCC 12 builds `Lanes{} + value` with 16 masked broadcasts** if the function that says it is only later inlined into one for AVX-512. Hence `Simd::fill()`.
- **`CellList` is not free of branches**, as it was meant to be: GCC turns `std::countr_zero` of a row that may be empty into one. That was a fifth of light's kernel.
  Hotspot now lists its embers itself, with the top bit set as a sentinel. `CellList` needs the same cure.
- **Thirty-two prefetches in a row** hold up the loads behind them. Two in each round do not.
- A compiler fence between rows, against spills, gained nothing.
- Addressing messages 16 at a time in the outbox was not built. What is left there is table lookups, and we put the gain at 2% of storm.
- **On 24 threads `light-120m` gained nothing.** A tick reads and writes 1.6 GB in 18 ms, which is what the machine's memory gives; the `peer` takes as long.
  Only fewer bytes would help, and every byte of a cell changes in every tick.
