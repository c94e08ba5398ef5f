# An old pace froze a run that had got ahead

**How it showed.** An operator let a run go unpaced, and then went back to 100 ms, starting only the coordinators again. The run stood still for 100 ms
for each tick that it had gained, which came to half an hour. Found by the review of b246a04.

**Cause.** An unpaced leader sends no pace, so the workers kept their old one, and the next paced leader adopted it.

**Fix.** A leader begins a new pace if the one that it adopts has the last published tick due in the future.

**Test.** `BusyCluster.ARunThatGotAheadUnpacedDoesNotWaitForItsOldPace` fails without the fix.

**Cost.** None.
