# A short outage between all workers evicted sound ones

**Found by** a model that tested the fixes to links.

**How it showed.** With all paths between workers cut for 12 s, the run rolled back twice and evicted three. Two workers that were cut off together kept returning. In CI, of only two workers the sound one was evicted.

**Cause.** [The new test of paths](../bug-worker-cut-from-its-peers.md) had no control, and took an evicted worker's echo for a way back.

**Fix.** A suspect is cut off only if a worker on another machine has been getting through meanwhile. An evicted worker must reach one that is not evicted.
At first the control ran for any suspect, and probed the suspect's link too. `FarTooSlowLink.ThatTheGridNeedsCarriesALoadToItsEnd` then failed, with a load of 8.9 MB for a checkpoint of 6.8. Why that load was so large is not known.

**Test.** `CutPaths.BetweenAllWorkersAreGivenTimeToHeal` and `CutPaths.AroundTwoWorkersKeepBothOutThoughTheyReachEachOther`. Both fail without the fix.

**What is left.** One worker that is cut off for 6 to 25 s now costs a rollback with `--recovery rollback`, where it used to cost a longer halt and none.
With the default it is rebuilt, which `RebuildLimits.AWorkerThatIsCutOffFromTheOthersForAWhileIsRebuilt` shows.

**Expected failure.** `KnownIssue.AWorkerThatIsCutOffForFifteenSecondsCostsNoRollback`.
