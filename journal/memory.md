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

## Mail that lands on empty land

With every cell throwing an ember up to 30,000 cells, one worker of eight reached 188 MiB with a limit of 96. A worker's room
assumed that it receives about as much as it sends. But the ranges at the ends of the curve hold most of the empty land, and
the balancer saw only tiles. Shedding tiles could not help.

It took a guard and a weight. **The guard:** a worker keeps no more of a tick's mail, in or out, than it has room for. Of the rest
it notes only where it was going, and reports an overflow with that. **The weight:** mail beyond what a block's tiles bring room
for counts as tiles that cost nothing, in profiles and in checkpoints' manifests, so the balancer cuts empty land too. While a worker's
mail is under a 64th of its room, none of this is looked at.

| version | a fire that grows, with a reach of 5,000; 8 workers of 96 MiB | 7 million cells at once, with a reach of 30,000; 16 workers |
| --- | --- | --- |
| before | finishes; 100 MiB | finishes; 99 MiB |
| every tile brings room to receive as much as it sends, and mail on empty land is weighed as well | halts, asking for 10 workers; 57 MiB | 7 generations, then halts; 64 MiB |
| **a tile brings room to receive a quarter of its bytes at most**, and overflows are remembered for each tick | finishes with no rollback; 64 MiB | finishes in generation 4; 77 MiB |

The first mend counted far mail twice. It also went round in circles: tick 1's overflow made the leader forget tick 0's, though
it had to start from tick 0 again. We did not weigh *all* mail where it lands, since embers would then make every piece's bytes
jitter, and the forecast tells a slow worker by the pieces whose bytes have not changed.

## Two pools of freed memory

The test of that still peaked at up to 63 of its 64 MiB, and sometimes passed it. We guessed the outbox's buckets and the inbox's
index, 5 to 9 MiB, and took them off the room: runs then asked for up to 22 workers, not 16, and still peaked at 64. So we logged what a
worker held at each new peak. Up to 33 MiB were spare pages, left from loading chunks, and up to 26 were free heap, left from the mail
of the generation before. Neither pool can serve the other, and both were emptied only by a timer.

Now a worker that comes within 18 MiB of its limit empties both (`src/io/spare_memory.cpp`). The buckets are bounded instead of weighed,
and only a large index is taken off the room. Peaks were 46 to 57 MiB in 20 runs, on 11 to 19 workers. A cut after an overflow had
also taken mail for work, and so gave some workers all the tiles; with that mended, 47 to 52 MiB in 14 runs, on 14 to 16.

## Why unpaced runs still rolled back

Four workers of 64 MiB, ticks of a few milliseconds, 40 runs each, on a busy machine:

| version | runs with an overflow | runs that halted, went on and halted again |
| --- | --- | --- |
| short steps once half full | 8 | 4 |
| and frequent surveys then, and both until a generation's second survey | 7 | 12 |
| **the same from a quarter full**, and a tenth to spare before going on without newcomers | 0 | 0 |

We guessed that the surveys were too old. The moves of a bad run showed otherwise: none between ticks 72 and 108. Up to 64 ticks are
sealed at once, and trends are followed for 32, so the grid could go from under half full, by the forecast, to overfull within one seal.

## Telling an operator once how many workers are enough

With embers that fall on empty land, eight workers of 64 MiB asked for 9, then 10, and so on in six to ten steps, up to 16 to 21. We
logged each worker's planned and actual load, and found four causes.

- **Newcomers overstated their capacity.** A worker's capacity depends on how many messages its tiles send. One that had never held
  a tile assumed few, and offered 14.0 MB where the others had learnt to offer 6.7. So the next cut gave it twice what it could hold. The leader
  now sends the whole grid's share of messages, and a worker without tiles takes that as its own.
- **The leader planned on old capacities.** A worker's report counted as a sign of life, but only its heartbeat has its capacity. After an
  overflow the leader now waits for a heartbeat from each.
- **The cut left its headroom in the wrong place.** It evens out work, and so filled the owners of empty land to about 85% while
  others had room. After an overflow it now leaves a like share free on every worker.
- **The known load is a lower bound.** Only the workers that overflow report theirs, and only for one tick. Here tick 0's embers all
  fall in one place and tick 1's are scattered, which the leader cannot know until tick 0 has run. So after an overflow it asks for
  enough workers that the known load fills half of them, and repeats that number while it may still be enough.

| version | runs | runs that were told more than one number | last number |
| --- | --- | --- | --- |
| before | 4 | 4, in 7 or 8 steps | 16 to 18 |
| newcomers take the grid's share of messages | 6 | 5, in up to 4 steps | 11 to 17 |
| and an even cut, and a margin of a half | 16 | 1 | 13 to 20 |
| **and fresh heartbeats, a margin of as much again, and the same number repeated** | 20 | 0 | 17 or 18 |
| the same, with an operator who adds one worker at a time | 8 | 0 | 17 or 18 |

The price is that the advice is generous: when workers were added one at a time, the run finished on 11 to 14. A halt that the forecast
foresees, or a saved tick that does not fit, still asks for only a tenth more than the least, because there the whole load is known.

**A wrong guess.** We took the second round of overflows to come from the inbox's index, which is set aside on each worker and does not
move with the ranges. Weighing it as load changed neither the advice nor the overflows, so we took that out again.

## Saving what has run before halting

After an overflow the leader replays up to the tick before it, saves that, and only then asks for workers. The fault trial of a full cluster twice
halted without that replay, with two and three published ticks unsaved. Both times the leader estimated that the saved tick no longer fitted.

We first blamed the count of failed attempts, which lowers the capacities and had counted a replay that overflowed at an earlier tick. That was a
bug, but the next run failed with a count of zero. A worker that overflows learns that its tiles send more messages, and offers less capacity, although
the earlier ticks sent fewer. Now the replay starts whatever the estimate says, if the workers that have just run those ticks are all still there.
That alone saved tick 22 of 32 in transcript 25, because the forecast then halted the replay. So no forecast halts such a replay either.
The worst that can happen is an overflow at an earlier tick, which moves the target back.
