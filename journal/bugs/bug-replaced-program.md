# Replacing the program's file halted the run at the next death

**How it showed.** After a package upgrade or a `make`, a worker that died was started again from the new file. The others refused it, and
the run halted with "0 of 1 workers are here". Found by the review of b246a04.

**Cause.** The launcher kept the path that `/proc/self/exe` named at the start.

**Fix.** Roles are started from `/proc/self/exe` itself, which stays the supervisor's own file. A model's shared libraries are still found by
their paths, so replacing one of those [still makes another build](bug-replaced-library.md).

**Test.** `test_a_process_is_started_again_from_the_program_that_is_running` in `tests/cluster/test_surroundings.py`.

**Cost.** None that was seen.
