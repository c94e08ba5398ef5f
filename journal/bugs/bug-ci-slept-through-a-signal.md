# `.ci/run` slept through SIGTERM

**Found by** a run of CI, in which `test_a_signal_ends_the_stages_and_starts_no_more` hung for over ten minutes.

**Cause.** Python runs a signal's handler only in the main thread, and a wait for a lock ends only if the signal interrupts that very call. One that comes to another thread, or just before the call, is noted and never handled.
The main thread of `.ci/stages.py` waited for its stages without a timeout.

**Fix.** It waits in steps of 0.1 s, through `result_of`. The tests' queue already waited in steps.

**Test.** `test_a_signal_that_comes_to_another_thread_ends_the_stages_too` aims the signal with `tgkill`. Without the fix it hung until its limit.
