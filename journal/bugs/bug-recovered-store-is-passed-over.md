# A save was confirmed on two disks beside a store that had recovered

**Found by** a model that tested the stores and the saves.

**How it showed.** One of three stores was off for 25 s while the run was paused, and came back whole. The next `save` was confirmed on the other two. When those were lost, the run gave up the tick that it had confirmed.

**Cause.** So that saves in a row wait only once for a stuck store, the leader passes one over for 20 s after it was last stuck. A store that was merely away counted as stuck, and nothing cleared the mark.

**Fix.** The mark goes as soon as the store lacks nothing. A store that has been given up owes no copy meanwhile, so it has its full time when it is back.

**Tests.** The transcripts `621-store-that-is-back-is-awaited.txt` and `622-store-that-has-caught-up-is-awaited.txt`.

**Cost.** A store that is stuck and recovers by turns makes a save wait each time.
