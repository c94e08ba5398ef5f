# Under systemd, a stopped run resumed if its last snapshot failed

**How it showed.** The snapshots' disk was full. `stop` named a tick, and seconds later the run went on. Found by a model that tested the operator's tools, by applying the unit's rules.

**Cause.** The nodes exited with 1, as after a crash. The unit restarted them, and a start lifts a stop.

**Fix.** A `node` whose run is over exits with 0 or 3, and the unit restarts after neither. Keeping 1 would have needed a start that does not resume,
and a `node` cannot tell who has started it.

**Tests.** `test_systemd_does_not_restart_a_node_whose_run_has_stopped_without_a_final_snapshot`.

**Cost.** A script that looks for exactly 1 must look for 3.
