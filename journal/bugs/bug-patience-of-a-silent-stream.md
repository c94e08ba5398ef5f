# Python's `ticks()` waited 90 s where it promised 60

**How it showed.** Both gateways were frozen under an open stream. Found by the outside audit.

**Cause.** The patience began with the first failure, so the silence before that did not count, and the last attempt could outlast it.

**Fix.** It counts from the last sign that the run can be served, and no attempt is given more than what is left of it, or one second.

**Test.** `test_the_silence_of_a_stream_counts_against_the_patience`. **Cost.** None.
