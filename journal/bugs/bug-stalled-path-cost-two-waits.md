# One stalled path cost a tick two waits

**Found by** CI, in `OneCoreMachines.HideStallsOfSinglePaths`, with gaps of 200.05 and 207 ms.

**How it showed.** It passed again after unrelated changes. Workers have since begun to compute 700 ms ahead, which hides any stall of 250 ms from that test.
With no lead, 20 stalls of paths that carry frames gave gaps of about 102 ms, and one of 142. That one also carried reports.
So we stalled only such paths, 30 times. Most cost 135 to 146 ms, and one 206. The commit that failed in CI was not built again, so that its gaps had this cause is inferred from their size.

**Cause.** A worker's report to the head of its branch stalled, and went round after 45 ms. The head then sent the branch's report through a hub on that same worker's machine.
A millisecond later the head's own marker showed that the path was stalled. But only that flow went round, and the report waited out its own 60 ms.

**Fix.** When a flow goes round a direct link, every other that has pieces on their way to that machine is probed at once. On that very draw the gap fell from 206 ms to 147.

**Cost.** A probe for each such flow comes up to 60 ms sooner.

**Test.** `Routers.TakeEveryFlowOffAPathOnceOneHasGoneRoundIt`.
