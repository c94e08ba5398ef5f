# A paused run that was started again seemed to have no cells

**How it showed.** After `pause`, Ctrl-C and `up`, `tickgrid status` printed `cells 0`, though windows were answered with the cells. Found by the outside audit.

**Cause.** The command added up the workers' cells. A gateway learns those, and their time and memory, only with a tick that is computed.

**Fix.** The command prints the run's own count, which the log keeps.

**Test.** `test_a_paused_run_that_is_started_again_still_counts_its_cells`.

**Each worker's figures** stayed 0 until the next tick. Saying null instead would have broken every client that adds them up. Putting them in the leader's status would have sent every gateway
all of them whenever one worker's memory changed. So they are in the workers' heartbeats, and a gateway that has not seen the current tick computed asks for them in its own. That also covers a
restarted gateway, and the new generation after a paused drain. `test_workers_figures.py` has all three.
That was not enough: the status said `at_rest` before the workers had loaded the tick. A paused run is now at rest only once the gateway has the figures of all.

**Cost.** Four numbers in each worker's heartbeat.
