# After one takeover, an unpaced run could not be paused, saved or given inputs

**How it showed.** The leader died while a small fire took a millisecond a tick. The fire grew, and for minutes inputs were refused as "sealed already", a pause was bound to the last tick,
and saves timed out. After a crash of everything, no query was answered until the end. Found by a tester of the core.

**Cause.** The ceiling was three seconds of ticks ahead, which was thousands. The next leader takes all of them for published, however slow they turn out to be.

**Fix.** The ceiling is at most 256 ticks ahead. A paced run that is slower than its pace counts by its real ticks.

**Test.** Transcript 157.

**Cost.** Ticks of under 16 ms have less than two seconds in hand when the stores' disks stall. A leader may still owe up to 256 ticks that have suddenly become slow.
