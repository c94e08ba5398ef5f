# One tile's millions of messages took a worker beyond its memory

**How it showed.** A model that tested users' own models had one tile send another 3 million messages a tick. Workers of 256 MiB and four threads peaked at 397 MiB.

**The cause.** Scratch space is in no budget. Each thread that had ever stepped the sender kept room for all its messages. The receiver copied them twice to sort them.

**The fix.** A thread gives back room of over 1 MiB once the messages are posted. Over 2 MiB of messages for one tile are sorted in place, by comparing. The cost in speed for such tiles was not measured.

**What is left.** The thread that steps the tile still holds one step's messages outside the budget, so enough of them exceed any limit. To mend that, `send` has to post them while the step runs.

**The test.** `CrowdedBlock.TheMessagesOfACrowdedTileAreCopiedOnlyOnce`, for the receiver.

**Expected failure.** `KnownIssue.OneTilesMessagesStayWithinTheBudget`: the step takes 64 MiB, with a budget of 1 MiB.
