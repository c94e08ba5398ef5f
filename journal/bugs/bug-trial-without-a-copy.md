# An input that crashed a model with threads took the leader with it

**Found by** a model that compared the fine print with the guarantees (K112).

**How it showed.** If the leader could not fork, or its copy stood still because the model needs threads of its own, an input that made the model abort killed each leader in turn.

**Cause.** The leader then tried the input in its own process.

**Fix.** It starts its program again with `posix_spawn`, which needs no copy of its memory. That process reads the scenario, takes the whole log, and makes the very same trial. Only what it survives is tried in the leader.
If a batch fails there, its inputs are tried one by one, so that the sound ones are accepted.

To refuse all such inputs would have been simpler, but a model with threads could then take none.

**Cost.** Such a batch waits for a process to read the scenario and the log, besides the 2 s in which its copy stands still. If no process can be started at all, the input gets 409, where it was tried unprotected.
A crash that does not repeat can still reach the leader. `up` still tries an amendment's inputs itself if its copy cannot run (K147).

**Test.** `test_a_leader_whose_copy_cannot_run_is_spared_too`, with a model that has a thread, and with a `fork` that fails.
