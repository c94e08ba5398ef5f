# A worker that is slow to receive large inputs is taken for deaf (open)

**How it shows.** About one seed in 200 of `simulate --large-inputs` fails. In most, megabytes of inputs cross a link that stays slow, and after 25 s the workers behind it are
evicted as not hearing the leader. That costs a rollback. No tick is wrong and nothing is lost. In the others a worker that has just restarted is sent an input for
a third time while two copies count as on their way. We have not found out whether those two were meant for its earlier process.

**Cause.** The inputs travel in one bulletin. The leader judges a worker's progress by its place in the log, which stands still until all of that has arrived.

**What a fix needs.** A bulletin in parts, or a heartbeat that counts the bytes of one that is arriving. Neither has been tried.

**Test.** `test_large_inputs_reach_every_worker_once_and_get_none_evicted`, in `tests/known_issues/test_simulated.py`.
