# An independent trial of rebuilds

The tester is a model that wrote none of [the code](rebuild.md). It used the fault lab's clients and judge, on real programs on one busy machine, with 4 to 8 workers.

## What is promised, and what the record showed

| promise | result |
| --- | --- |
| Every tick and answer is `reference`'s, no acknowledged input is lost, and the run goes on or ends. | Held, over 245 episodes with 236 rebuilds, 37,000 ticks, 30,000 windows and 10,000 acknowledgements. |
| Losing a worker costs no rollback if it has an heir and the logs are there. | Broken in two ways, below. The usual gap was 0.2 to 0.9 s. |
| A wrong suspicion costs no tick. | Held, over 80 freezes of 0.15 to 0.45 s with a spare at hand. |
| Otherwise the run rolls back. | Held: with no spare, with no room for the replay, and with too many losses. |
| The sent log and the replay stay within `--worker-memory`. | Held. The peaks were 42 of 56 MiB, and 63 of 88. |
| A snapshot that is taken meanwhile is sound. | Held for the 19 that were verified and stepped on. |

## What was tried

- An episode draws a loss: a worker is killed, frozen, down, cut off, deaf or mute. Before it may come a save, a move, a large input, a pause, a drain or a snapshot.
  Within 0.1 s of `rebuild_begun` comes one of those, a stop, a power cut, or the loss of the heir, a member of the crew, the leader, etcd's leader or a store. These rebuilds are short, so that often fell just after one.
- So `TICKGRID_STRIKE` also killed and stopped processes exactly at `rebuild_begun`, `replay_loaded`, `replayed`, `inherited`, `shard_rebuilt` and `tick_loop_begun`.
- Hotspot and wildfire, imported land, both cutovers, paced and unpaced, with the router and without. Single paths were cut or capped too.
- 40 short runs under `up` were struck at their first or last ticks, and all ended well. So did 900 fresh seeds of `simulate --rebuilds`, and the 32 trials of `defaults` that there was time to run with the option added.
- 55 of the episodes came after the fixes below.

## What it found

1. **[Queries waited 5 s for the lost worker, and were refused.](bugs/bug-queries-wait-for-a-lost-worker.md)** Fixed. None has been refused since.
2. **With the router, one loss could cost a rollback beside an idle spare.** A link to a process that had restarted was found broken only at its next use, and each such link used up one of four attempts.
   Every link is now used at once. The same ten episodes then had no rollback, but seven of them still lost two short attempts, which is a quarter of a second and half of the allowance.
3. **One cut path within the crew, or to the heir, makes a loss cost 6 s and a rollback**, since all four attempts have the same plan. [This and the one before were mended later](bugs/bug-rebuilds-waste-attempts.md).
4. A spare or a member of the crew that freezes in mid-rebuild is waited for until it is dead, so the gap is then 2.5 s. With the router, a rebuild after a cut sometimes took 1 to 2 s in place of 0.1.

One record could not be closed, because the tester's whole map did not fit in a worker's memory. The judge then lacked the last inputs, and reported wrong ticks. With those inputs, all 912 were right.

## Verdict

It is sound as an option, and **not yet fit to be the default**. It has not run on separate machines or with more than 8 real workers, a second fault can make it slower than a rollback,
and the spare changes what users see: `test_scaling_up_and_down` waits in vain for five workers with cells. The power cuts here also keep what was written and not synced.
