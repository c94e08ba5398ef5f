# SIGTERM ended a run with a crashing model before a published tick

**Found by** a model that read [the fix for `stop`](bug-stop-hung-on-a-crashing-model.md). It was U15.

**How it showed.** The model crashes in tick T+1, and takes the worker's report of T with it. A gateway has published T, but the leader counts T as the tick that fails.
`stop` tries T once more by itself. SIGTERM on every machine gave it up at once, and ended on T-1. Before the fifth failure, it spent a worker on each attempt, and could end with nothing saved.

**Cause.** A `node` that is leaving restarts no worker. So an attempt that came before the last save could cost the workers that the save needs.
And the successor of a worker that had crashed was in no roster, so the leader let it go at the signal.

**Fix.** The order is turned round. Once a tick has failed twice and all workers are leaving, the leader replays the recorded ticks and saves them.
It then tries one tick at a time, and saves each before it seals the next. A crash now costs nothing that was published.
Idle workers are kept for that, and wait 2.5 s in case their machine's signal is the first of all.

We did not have a leaving `node` restart its workers. The leader would take each for a worker that stays, and call the departure off.

**Cost.** One save for each tick that may have been published but has no record, and only after two failures in a row.

**What is left.** An attempt that was sealed before the signal, or before the second failure, still takes its workers with it. If the rest cannot hold the grid, the run ends on its saved tick, and the next start replays the rest.

**Tests.** Transcript 433, and `test_crash_while_leaving.py` for what is left.
