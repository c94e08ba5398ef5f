# An accepted repartition was lost if the next leader rolled back

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** `up` was killed between the sealing of the move and its tick. After the restart no requested move came.

**Cause.** The log owed it only until it was sealed, [lest it be done twice](bug-repartition-done-twice.md).

**A partial fix.** A new leader guessed the debt from a requested move whose tick was not recorded. A model that read the change saw three holes: a second takeover just after the rollback lost it,
a later slice of a repartition that had begun brought a second one, and a run with `repartition_every` made no guess.

**Fix.** The log owes it until its first move is published. A new leader that finds both the debt and such a move waits for that move, and plans another only if it rolls back.

**Tests.** Transcripts 292 and 297.
