# A failed trial's record could not tell a wrong tick from a missing input

**Found by** a model that reviewed the fault tests.

**How it showed.** A failed trial printed 569 wrong ticks, which were put down to its last inputs.

**Cause.** The truth was computed from the last log that a client had read.

**Fix.** Acknowledged inputs complete that log. Ticks are certain until an input without an answer may have acted, or two share a tick. A wrong one before then replaces the trial's own failure.

**Test.** `test_each_doctored_history_is_caught`.
