# Recovery refuses a grid that the same workers have just held

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** A run has grown until it halted, or uses nine tenths of its workers' room. One worker restarts with the same memory. The run then waits for more workers, and every query gets 503.

**Cause.** Whether the grid fits is estimated twice, against one threshold. `Sealer::check_memory` weighs the balancer's forecast, and `Recovery` the manifest's load, which is about 1% more. Which term differs was not traced.

**Fix.** Two estimates never quite agree, and capacities change with every tick's messages, so the second judge must be the more lenient. The margins of a twentieth and a sixteenth are for growth that nobody has seen.
A saved tick, and a tick that has been published, are now held only to the workers' own limits (`kMostFullnessToRepeat`). The sealer then judges the later ticks by its samples, as before.

After an overflow the capacities are lowered, and no threshold helps. The ticks that fitted were already replayed or loaded on the same workers, but only straight after the overflow. They now are whenever one of those workers
has restarted, and no longer if it has come back smaller. And a published tick that overflows in a replay, under another table, is tried again up to those limits, since no query is answered without it.
That showed in two runs of a small growing fire, and has no fixed scenario.

**Tests.** `FullMemory.ASteadyRunThatOnlyJustFitsGoesOnAfterAWorkerRestarts` searches for the least memory that will do. The simulator's two estimates agree there, so only its last part, with a slightly smaller worker, fails without the fix. Also `FullMemory.ARunThatHasOutgrownItsWorkersAnswersAgainAfterEachRestart`, and
`test_a_full_run_still_answers_after_a_worker_has_restarted` in `tests/cluster/test_memory_limits.py`.

**Cost.** A run that has halted for memory steps a lookahead of further ticks after a restart, while those limits allow. If they overflow, that is one more rollback.

**Still open.** A model that tested this fix halted a fast-growing run with far embers, and restarted a worker. The new generation knows no trend, and seals a lookahead. One of those ticks is published, but the messages that it sends do not fit,
so it can never be saved, and every query gets 503 until workers join. The earlier build does the same. No fix was tried. A worker could report a tick only once its messages have fitted, or a new generation could inherit the trend.
`tests/known_issues/test_restart_when_full.py` shows it.
