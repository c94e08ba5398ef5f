# A refusal's advice made the weather an hour early

Found by a model that tested users' files. The hour that autumn repeats was refused with "keep one for each time", and the file was then read in silence.

**Cause.** Only a gap was compared with the days on which clocks change.

**Fix.** A repeated hour on such a night asks for offsets.

**Test.** `test_the_hour_that_autumn_repeats_needs_offsets`.
