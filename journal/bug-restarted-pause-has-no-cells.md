# A paused run that was started again seemed to have no cells

**How it showed.** After `pause`, Ctrl-C and `up`, `tickgrid status` printed `cells 0`, though windows were answered with the cells. Found by the outside audit.

**Cause.** The command added up the workers' cells. A gateway learns those, and their time and memory, only with a tick that is computed.

**Fix.** The command prints the run's own count, which the log keeps.

**Test.** `test_a_paused_run_that_is_started_again_still_counts_its_cells`.

**What is left.** Each worker's figures are still 0 until the next tick, as `tests/known_issues/test_workers_figures.py` shows. Mending that needs them in the
heartbeats and in the leader's status. We did not try it. Saying null instead would break every client that adds them up.

**Cost.** None.
