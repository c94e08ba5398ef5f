# `forget` could go unanswered while the witnesses were changing

**Found by** a model that read the fixes to the stores. It was not tried on the real programs.

**Cause.** Each store that is forgotten lowers the quorum of a pending [change of the witnesses](../changing-the-witnesses.md). At 0 the change was over, but still named its other stores, and nothing could remove those.
`forget` found such a store again in every review.

**Fix.** A change that is over names no store.

**Test.** `WitnessChange.NamesNoStoreOnceItIsNoLongerPending`.

**Cost.** None.
