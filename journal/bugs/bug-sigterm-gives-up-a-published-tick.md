# SIGTERM ended a run with a crashing model before a published tick

**Found by** a model that read [the fix for `stop`](bug-stop-hung-on-a-crashing-model.md). It was U15.

**How it showed.** The model crashes in tick T+1, and takes the worker's report of T with it. A gateway has published T, but the leader counts T as the tick that fails.
`stop` tries T once more by itself. SIGTERM on every machine gave it up at once, and ended on T-1. Before the fifth failure, it spent a worker on each attempt, and could end with nothing saved.

**Cause.** A `node` that is leaving restarts no worker. So an attempt that came before the last save could cost the workers that the save needs.
And the successor of a worker that had crashed was in no roster, so the leader let it go at the signal.

**Fix.** The order is turned round. Once a tick has failed twice and all workers are leaving, the leader replays the recorded ticks and saves them.
It then tries one tick at a time, and saves each before it seals the next. A crash now costs nothing that was published.
Idle workers are kept for that, and wait 2.5 s in case their machine's signal is the first of all.

That left K80. An attempt that was sealed before the signal, or before the second failure, still took its workers with it. If the rest could not hold the grid, the run ended on its saved tick.

So a leaving `node` now starts a worker again if it dies. We had shied from that, because the leader would take it for one that stays, and call the departure off. It is therefore started as one that is leaving.
The leader keeps every idle worker until the cluster is let go, and a dead worker's successor for the 2.5 s in which the other machines' signals come.
If it hears no worker at all, it waits 10 s for those whose machines are still there.

**Cost.** One save for each tick that may have been published but has no record, and only after two failures in a row. If every worker hangs, an end takes 10 s longer.

**Tests.** Transcript 433, and `test_the_published_ticks_are_saved_though_the_workers_crash_after_sigterm` in `tests/cluster/test_signals.py`.
