# A reader of an amended run skipped ticks

Two models that tested the clients found it. A reader that missed one of two amendments lacked 56 ticks and kept 135 wrong ones, with no error.

**Cause.** The new run had no records from before its checkpoint, and both the gateway and the Python client moved the reader on to its first tick.

**Fix.** It [inherits the records](../inheritance.md#records-and-checkpoints). A stream passes over only the ticks before a branch, which nobody has had. If records are lost, it gives 410.

**Cost.** An amendment copies about 100 bytes for each past tick. An amended run of an earlier release now gives 410 for the ticks before its origin.

**Tests.** `test_a_reader_that_misses_two_amendments_gets_every_tick`, `test_a_stream_that_cannot_give_a_tick_fails`.
