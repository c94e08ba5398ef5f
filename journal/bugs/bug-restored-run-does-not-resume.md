# `up --from snapshots/final --snapshots snapshots` could not be given again

**How it showed.** After a kill or a stop, the same command exited with 2. So did the command that its message advised. Found by a model that tested the operator's tools.

**Cause.** `--from` was read at every launch, though the run itself removes or moves that link.

**Fix.** `up` notes a `--from` that is among its own snapshots, with a hash of `--inputs`. The same pair then resumes without being read. Any other is still compared.
A folder that holds a run needs no scenario.

**Tests.** `test_the_same_command_resumes_a_run_that_began_from_its_own_folder_of_snapshots`.
