# Replacing a model's library halted the run at the next death, and nothing said why

**How it showed.** A worker that was started again loaded the new library. The others refused it, the run halted with "0 of 1
workers are here", and putting the old library back did not help, since that worker stayed up.
Found by a developer, while fixing [another](bug-replaced-program.md).

**Cause.** Only the logs of the links mentioned builds.

**Fix.** A supervisor tells each role its own build. One that finds itself another exits with the reason, and the supervisor
prints the reason of any role that refuses to run. It keeps trying, so the run goes on once the old library is back.

**Test.** `test_a_process_that_restarts_with_a_replaced_library_says_so` in `tests/cluster/test_libraries.py`.

**Cost.** None that was seen. The run still halts meanwhile, and the status still speaks only of the missing worker.
