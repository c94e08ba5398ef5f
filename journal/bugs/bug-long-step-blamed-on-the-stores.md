# A long step was blamed on the stores

**How it showed.** A step that hung was named for 30 s. Then the reason became "the last checkpoint is not reaching the stores", and stayed so.
Found by the review of b246a04.

**Cause.** A checkpoint had been ordered for a tick that was never reached, and the status preferred its trouble to the stall that caused it.

**Fix.** A stall of a tick that is sealed comes first.

**Test.** Transcript 43 fails without the fix.

**Cost.** None.
