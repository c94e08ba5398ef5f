# An amendment changed the order of a tick's inputs

Two models that tested amending found it. An observation that was dropped and added again erased the ignition that had followed it. With the winds A, B, A in one tick, undoing the last took back the first.

**Cause.** An added line always went last in its tick, and a line to drop always meant the first of its equals.

**Fix.** `InputOrder` remembers where dropped lines stood, and gives a replacement the place of what it replaces. An ambiguous line is refused, and Python and the map say which twin they mean.

**Cost.** 24 bytes in the log for each dropped line, up to 4,096 of them.

**Tests.** `input_order_test.cpp`, `test_the_order_within_a_tick_is_kept`, `test_of_equal_lines_the_one_that_is_meant_is_dropped`.
