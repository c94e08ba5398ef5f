# A cluster that had overflowed could not be saved or stopped

**How it showed.** Tick 31 overflowed, and the run halted with tick 30 saved. `stop` named tick 35, and windows got 503. After a takeover or a restart, `save` timed out and `stop` never
ended the run. Found by a tester of the core.

**Cause.** Every tick that had been sealed counted as one that clients may have seen, so the run owed five ticks that it could not compute. And a generation that had overflowed was never at rest.

**Fix.** A worker that overflows names the first tick that it will never report, and the leader logs that as an `Impasse` before it does anything else. Nothing from there on is owed.
A run that has saved the tick before an overflow, and has no room for the next, is at rest.

**Test.** Transcript 158. In transcript 07 the tick that overflowed is no longer marked as a replay.

**Cost.** Storage version 9, so older folders are refused untouched. The rollback after an overflow waits for one more entry. Once a later leader has tried the tick again, the workers no longer
hold the saved one, and windows get 503 with the reason until more workers join. `export --saved` still has that tick.

**A bug in the first fix.** If a pause or a stop had named tick 33 and tick 31 then overflowed, the run came to rest on 31, however much room there was. Found by a second reader.
The log now keeps the tick that was named until the intent changes, and the run goes on to it. Transcript 195 fails without that.
