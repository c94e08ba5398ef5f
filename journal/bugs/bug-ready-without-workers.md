# A run at rest was ready without its workers

**Found by** a model that tested the clients and users' own models.

**How it showed.** The status of a paused run said "0 of 2 workers are here". `/readyz` stayed 200 until a query had
failed.

**Cause.** The gateway took rest to mean that the workers still hold the tick.

**Fix.** The leader's status says whether some shard lacks a live worker with that tick. It costs one more member on the
wire. The kind of the reason could not tell: a pause keeps its kind while the tick is being loaded again.

**Test.** `test_a_run_at_rest_is_not_ready_without_its_workers`.
