# `stop` was confirmed while a chunk had no copy

**How it showed.** Three machines of a paused run lost their power, with a worker and all copies of a chunk. `stop` got 200. Found by a model that tested durability.

**Cause.** Only the answer to `save`, and the end of the run, asked whether the saved tick is held.

**Fix.** The answer to a stop asks too.

**Tests.** `test_a_stop_is_not_confirmed_while_a_chunk_has_no_copy`.

**Cost.** Such a stop gets 503 after a minute, and still holds.
