# A worker that restarted during a recovery got the share of its last process

**How it showed.** By reading. If it came back with less memory while the table was being cut, it could be given more than it can hold.
Found by the review of b246a04.

**Cause.** The table that was being cut was known by the workers' ids.

**Fix.** It is known by their processes, so it is cut again.

**Test.** Transcript 146.

**Cost.** One more cut.
