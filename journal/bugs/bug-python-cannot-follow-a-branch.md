# Python could not follow a branch from tick 0

**Found by** a model that tested the clients and gateways.

**How it showed.** `ticks(0)` gave nothing, and then raised `Unavailable`.

**Cause.** A stream that began late was dropped.

**Fix.** `ticks()` begins after the status's `origin`.

**Test.** `test_the_ticks_of_a_branch_begin_at_its_first`, in `tests/cluster/test_python_client.py`.
