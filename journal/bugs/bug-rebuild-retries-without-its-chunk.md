# A rebuild was tried four times from a checkpoint that had lost a chunk

**Found by** [the race at full size](../faults-at-full-size.md#the-race-with-3dd28d8b).

**How it showed.** Five of 50 machines were destroyed just after tick 712 was saved. Four crews, of 40, 24, 15 and 8, each failed after about 6 s with "it is making no progress".
The run then went back to the checkpoint of tick 629, and its clients waited 48 s. Every tick was right. In the same plight 3dd28d8b made one attempt.

**Cause.** The run goes back to the previous checkpoint only if a chunk is on no store that is left, so no crew could have loaded it.
[A stalled attempt is now tried again](bug-rollbacks-that-no-limit-listed.md), without the members that had not loaded, and that does not ask whether the chunks exist. So this is a regression, of 21 s, for a fault that takes three stores or more.

**Open.** `Rebuilds::fail_for_stall` should not try again if `CopyCounts::is_stranded` holds for its checkpoint. Better, no attempt should begin that needs such a chunk.
