# A node exited with 3 beside a sound `final`

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** A stop was undone by a pause during its snapshot, and a second stop followed on the same tick.

**Cause.** The interrupted wait was remembered as the failure of that tick.

**Fix.** Nothing is remembered of an end that is undone.

**Test.** `FinalSnapshot.IsAwaitedAfreshIfTheRunEndsAgainOnTheSameTick`.
