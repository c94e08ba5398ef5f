# A request that was repeated was answered by another run

**How it showed.** An export waited on one run. The operator ended that, and started another scenario on the same port. The export reported success, and drew the
second fire on the first one's map, 360 km from where it burnt. Python's `window()` did the same, and its `ignite()` lit a fire in the wrong run. Found by a tester of the clients.

**Cause.** A client repeats a request at an address, and only the status said which run was there. [An earlier fix](bug-new-run-keeps-its-name.md) had made `ticks()` look at that, and nothing else.
Looking first would not do for an input, since the run can change in between.

**Fix.** An answer names its run in a header, and a client sends the first name that it gets with every later request. Any other run refuses those with 412. An input that may
have reached the first run is not called refused: it ends in `Unavailable`, with its key.

**Tests.** `tests/cluster/test_another_run.py`.

**What is left.** A client that no gateway has yet told its run has only the address to go by, and has seen nothing that it could mix up. `upgrade` does not name its run, as only a run that waits for that very build would obey it. Clients of your own must send the header themselves.

**Cost.** One header each way. A `Run` in Python can no longer be used again for a new run at the same address. `/v1/model` answers 503 until the gateway knows its run, as while
the stores have yet to confirm the log.
