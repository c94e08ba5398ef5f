# `up` keeps the ports of drained workers

**Found by** a model that tested runs at their limits.

**How it shows.** Under `ulimit -n 1024`, workers could not start once `scale` had added about 220 in all, though it exited 0.

**Cause.** `LocalCluster::scale` gives each new worker new ports, and `PortReservations` frees none.

**Fix.** Each worker has reservations of its own. They go once it has been drained and has ended, and so does the supervisor's record of it, with its thread.

**Cost.** None.

**Test.** `test_up_keeps_nothing_of_a_drained_worker` in `tests/cluster/test_old_runs.py`. It was K106.
