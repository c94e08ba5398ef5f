# `Refused` hung a process pool

**Found by** a model that tested the clients and gateways.

**How it showed.** `Pool.map` gave neither a result nor an error.

**Cause.** The exception could not be unpickled.

**Fix.** `Refused.__reduce__`, which keeps `key` too.

**Test.** `test_a_refusal_can_leave_a_process_of_a_pool`, in `tests/cluster/test_python_client.py`.
