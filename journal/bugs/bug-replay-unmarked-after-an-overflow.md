# A tick was published again without the mark `replay`

**How it showed.** In seed 711245 of the simulator, at 48d4f15a, with two replicas and little memory. The tick was the same both times.

**Cause.** The leader logs the first tick that an overflow keeps from being published, and the next generation marks only the ticks before it. It took the earliest overflow of any replica.
But a tick is published on either replica's report. Here one had overflowed in stepping tick 23, and its partner only in receiving the messages for 24.
The same held if the partner had run ahead and then died or been dropped. An input could then have been bound to a tick that a client had seen, and so have changed it, and a pause could have rested before it.

**Fix.** A shard stops at the later of its replicas' overflows (`impasse.hpp`). A partner that has not overflowed sets no limit, unless it has been dropped: it then cannot have passed the horizon of that entry.
A new leader does not know who was dropped, and takes the horizon that it inherits.

**Tests.** Transcripts 234 and 235.

**Cost.** After such a loss, up to a lookahead of ticks that nobody has seen are marked, and are owed before the run rests, as after any death.
