# Seven failing seeds had three causes

Of 10,000 fresh seeds, seven failed at d4218dbd. Each was traced before the protocol changed, and each passes with its fix.

| seeds | cause | test |
| --- | --- | --- |
| 141580387 `--branches --rebuilds` | the checker | `LostFounding.*` |
| 141581122, 141581337 and 141581339 `--only-replicas 2`; 141580200 `--branches --rebuilds`; 141581070 `--spot-stores` | a cluster was wrongly taken to be leaving | transcripts 470 to 473 |
| 141580228 `--spot-stores` | a stuck writer was never blamed | `StuckWriter.ThatLosesOnlyChunks*` |

## Exactly once: the checker was wrong

The branch began from tick 50, whose snapshot had ten inputs. etcd lost its whole log before the stores had witnessed those, and the run halted, as it must. It had published nothing, but had answered four queries from tick 50.
The checker took the inputs from the log, or from what had been witnessed, and both were empty. So it compared tick 50 with a reference that had no inputs: 9,079 messages against 1,830.

A halted branch is now checked against at least its snapshot's inputs. With no change to the product, the summary and all four answers then equal the reference's. A wrong answer from that tick is still caught.
Seed 91110730 of [the last audit](audit-after-the-fixes.md) told the same story, but cannot be replayed on this commit.

## A cluster that was not leaving

Three runs refused inputs, and two seemed to wait for a seal. We first took those two for a bug of `--cutover pause`, which both had. But all five had `leavers` at `everybody`.

Once every worker and too many stores were seen to leave, the leader never took that back, so that a worker which joins cannot undo an ending. It looked only at the processes that it had heard.

- In four seeds two stores or more were waiting to drain, and a coordinator that had just started heard those first.
- In 141581339 the one worker that was up was leaving, and the others were back two seconds later.

On real machines, the first could have ended a run whose workers all stayed, because a coordinator restarted during two drains.

**Fix.** Silence is no wish to leave. A departure begins only once every logged worker and store is heard, or has had its 2.5 s. One of the run's own workers that stays calls it off, until everybody has been let go.
While the leader is unsure, it rests and refuses inputs, since its predecessor may have let everybody go.

| rule | seeds of five that pass |
| --- | --- |
| wait until all are heard | 4 |
| the run's own workers call it off | 4: in 141581070 the worker that stayed was not in the log |
| both | 5 |

We did not simply make the departure final when everybody is let go, and no sooner. A worker that joined during the last save would then keep a preempted cluster running until its stores were killed, with no `final`.

**What is left.** A new leader does not know that its predecessor had let everybody go, since that is not in the log.

## A stuck writer whose stores nobody else used

A worker's machine had been named for a slow link, and its path then lost every chunk but carried the probes. Such a writer is not blamed for being stuck, since one part may take that long. It is blamed for the wait,
but only if other writers' parts show that its stores work. With 13 stores and four writers, nobody else used them. Nothing was saved in 68 s, and the next attempt would have been no better.

**Fix.** The leader proves such stores itself, with the small chunk that it sends for any other stuck writer. The worker is then evicted as it is among three stores.
We kept this to writers that get no answer at all. One chunk does not show that a store's link is fast, so it cannot convict a writer that is only slow.
