# One bit in a file that was no longer needed stopped a run

**Found by** a model that tested the operator's tools. With a bit flipped in `beginning-copy/plan`, no coordinator started, long after the log had the beginning.

**Cause.** The `node` and the coordinator read the file before they knew whether the log needed it.

**Fix.** A coordinator that cannot read it starts all the same, and founds no run: if the log has yet to be founded, the status names the file. A `node` refuses
it only before the run has begun. The same `--from` and `--inputs` are recognised by the file's checksum or by its contents, and mend it.

**Test.** `test_a_damaged_beginning_stops_no_run_that_has_stored_it`.
