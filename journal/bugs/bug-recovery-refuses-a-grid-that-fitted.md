# Recovery refuses a grid that the same workers have just held (open)

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** A run has grown until it halted, or uses nine tenths of its workers' room. One worker restarts with the same memory. The run then waits for more workers, and every query gets 503.

**Cause.** Whether the grid fits is estimated twice, against one threshold. `Sealer::check_memory` weighs the balancer's forecast, and `Recovery` the manifest's load, which is about 1% more. Which term differs was not traced.

**An untried fix.** Work that has fitted needs no forecast. Apply `repeats_ticks_that_fitted` to every rollback whose workers have no less memory than the last roster's.

**Test.** `test_a_full_run_still_answers_after_a_worker_has_restarted` in `tests/known_issues/test_memory_limits.py`.
