# A terminal that took no output stopped the supervisor

**How it showed.** After Ctrl-S, `up` did not start a dead worker again, `scale` hung, and SIGTERM was ignored. Found by the review of b246a04.

**Cause.** The display wrote with blocking calls under one mutex, from the main loop and from the threads that keep the processes.

**Fix.** The display of `up` and `node` hands its text to a thread with a bounded queue. Progress is skipped while that is behind, and notices
are dropped once it is full. The records of `--json` have [a rule of their own](../bug-stalled-reader.md).

**Test.** `test_a_terminal_that_takes_no_output_holds_nothing_up` in `tests/cluster/test_surroundings.py`.

**Cost.** Notices that the reader has not taken 5 s after the end are lost.
