# Holding a worker to its memory

**Problem.** `--worker-memory` was tested only by a fire that grows gently. We pressed on it in other ways, reading each
worker's peak resident size from `/proc`. `tests/cluster/test_memory.py` keeps those that can be asserted.

| pressure | before | why | the mend |
| --- | --- | --- | --- |
| 24 clients ask for a million cells each | 607 MiB, with a limit of 96 | Each answer was bounded, but not how many waited on the link. | An answer counts until its last reference is dropped. Queries wait meanwhile, or move to a later tick. |
| every cell throws an ember, from tick 0 | 384 MiB, with a limit of 224 | The room for tiles followed the mail of earlier ticks. | It also follows the mail sent so far in this tick. |
| a steady fire fills about 70% of the room | halted for good at tick 6, "out of memory" | The first survey, from before tick 0, was empty, so the second looked like furious growth. | That survey is not used. |
| a worker dies while a drain waits for room | halted for good | The new generation was laid out without the worker that was leaving. | It is called back if the grid does not fit without it. |
| an unpaced fire outgrows four workers | 11 runs of 20 rolled back before halting, up to generation 11 | Ticks were sealed too far ahead for the forecast. | Once half full, an unpaced run is sealed four ticks ahead: 2 runs of 20, up to generation 6. The machine was busy with other work. |

**A wrong guess.** We expected a whole move in `pause` mode to break the limit, since the target holds the frames and the
tiles at once. It did not: the room kept for a checkpoint's copy was enough in the runs that we made.

**Left open.** With every cell throwing an ember up to 30,000 cells, one worker of eight reached 188 MiB with a limit of 96.
We take it that it owned most of the empty land on which they fell. Shedding tiles would not help it. The mend is to survey
incoming mail by range, so that the balancer cuts empty land too.
