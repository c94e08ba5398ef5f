# `up` keeps the ports of drained workers (open)

**Found by** a model that tested runs at their limits.

**How it shows.** Under `ulimit -n 1024`, workers could not start once `scale` had added about 220 in all, though it exited 0.

**Cause.** `LocalCluster::scale` gives each new worker new ports, and `PortReservations` frees none.

**An untried fix.** Tie the reservations to the supervised process, and free them when it retires.

**Test.** `test_up_keeps_nothing_of_a_drained_worker` in `tests/known_issues/test_growth.py`.
