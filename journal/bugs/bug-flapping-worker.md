# A worker whose link came and went stopped the saving

**How it showed.** One worker's link was down for 3.5 s and up for 1.5 s, again and again. Nothing was saved for over 45 s, in ten generations or more.
Found by the review of b246a04.

**Cause.** A worker that was taken for dead got tiles again as soon as it was heard, and its next silence ended that generation too.

**Fix.** A process that is lost twice with no tick saved in between is evicted when it returns, and its further silences do not shorten its wait.

**Test.** Transcript 44 fails without the fix.

**Cost.** Such a worker is idle for at least 20 s. `slow_machines` has the new cause `silences`.
