# A run that fitted halted for good as "out of memory"

**How it showed.** A thin ring that was lit again in every tick ran at two thirds of the memory. After a change of leader, a rollback or a
restart, the run halted for good. So did a fire that grew quickly and would have stopped in time. Found by the review of b246a04.

**Cause.** The leader halted on what it expected. It counted an igniting tile as new unless an evenly spread piece said that the tile
existed, it followed trends, and it believed every yes from `ignites`. A halted run takes no sample, so nothing ever corrected it.

**Fix.** Plans still rest on what is likely, but a lasting halt rests on the saved tick, on what is sure to be added, or on an overflow.

- An ignition stops the sealing only by the bytes that are new however the existing tiles lie (`surely_new_bytes`).
- A generation that is not expected to fit is weighed again at its best. Only sure ignitions count, and only the share of a sample of them
  that lights anything. The room that fresh workers keep for messages does not count either. If it fits so, it starts.
- A run that has stood on a forecast for 10 s tries the next tick if that could fit beside the saved one, saves it, and so on. It returns
  to its pace when the forecast fits again. A fire that goes on growing halts a few ticks later, on a saved tick, and still answers queries.

**Tests.** Transcripts 125 and 126, `Balancer.DoesNotHaltForScatteredTilesThatIgniteAgain`, `tests/unit/protocol/table_cutter_test.cpp`,
and `test_a_ring_that_is_lit_in_every_tick_resumes`.

**Cost.** A tick that is tried may overflow. The run then halts after a rollback, and answers no queries until workers join. A full run
stands closer to its limit than it did, so after a further fault it may not load until they do. An ignition of over a million tiles and
twice the workers' room is not tried, since even the list of its tiles could be too large.
