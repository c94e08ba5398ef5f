# A stop was acknowledged after the last tick, and nothing exited

**How it showed.** `tickgrid stop` succeeded on a finished run, but `up --stay` and `node --stay` went on.

Found by a tester of the operator's tools.

**Cause.** A run counted as stopped only in the state `halted`, and an end came before a stop. `--stay` ignores an end.

**Fix.** A finished run can be stopped too, and the stop comes first, both in the status and in what the leader tells the roles.

**Tests.** `test_a_stop_ends_a_finished_run_that_stays_and_not_its_next_launch` and `test_a_stop_ends_the_nodes_that_stay`, in `tests/cluster/test_commands.py`.

**Cost.** None.
