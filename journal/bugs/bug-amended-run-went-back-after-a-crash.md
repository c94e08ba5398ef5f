# After a crash, an amended run answered from earlier ticks

The audit found it: the first answers were 3 ticks behind the last that was shown, and 12 after `amend --stores`.

**Cause.** `last_tick` was the last that was recorded or saved, [though later ones had been published](bug-amendment-forgot-published-ticks.md).

**Fix.** It is the tick before the seal limit, which the stores now keep.

**Cost.** After a crash the new run replays a few seconds further, as a restart does.

**Tests.** `test_after_a_crash_no_answer_goes_back`.
