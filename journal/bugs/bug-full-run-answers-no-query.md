# A run that had halted for memory answered no query

**Found by** the author of [the change that tries the next tick](bug-halt-on-an-estimate.md), who listed it as a cost.

**How it showed.** A leader tried the tick after the saved one, and it overflowed. The run then answered nothing until workers joined.

**Cause.** An overflow leaves the tiles half stepped. No generation began, since its first tick would not fit and it had nothing to replay, so nobody loaded the saved tick.

**Fix.** The rule that repeats the ticks that have fitted now covers a replay of no ticks. That generation is cut for the saved tick alone, and has its barrier before its first tick.
A full run that has also lost a worker may still have no room to load.

**Test.** Transcript 127.
