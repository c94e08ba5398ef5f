# A moved run applied a retried input twice

Found by a model that tested suspected losses. After Slurm had requeued a job on other nodes, a retry with the same key
got a second tick.

**Cause.** A branch replaced the keys of its inputs, and a snapshot had no refusals.

**Fix.** A planned input keeps the client's key behind its own, and the founding carries the refusals. No input is
weighed before the founding.

**Test.** `test_a_moved_run_keeps_its_pause_and_the_answers_to_its_keys`.
