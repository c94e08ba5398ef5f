# A rebuild was tried four times from a checkpoint that had lost a chunk

**Found by** [the race at full size](../faults-at-full-size.md#the-race-with-3dd28d8b).

**How it showed.** Five of 50 machines were destroyed 0.7 s after the checkpoint of tick 712 was logged. Four crews, of 40, 24, 15 and 8, each failed after about 6 s with "it is making no progress".
The run then went back to the checkpoint of tick 629, and its clients waited 48 s. Every tick was right. In the same plight 3dd28d8b made one attempt.

**Cause.** A checkpoint is logged with two copies of each chunk, and announced with three. The survivors forget their sent logs at the first of these, so a crew can start from no earlier one.
Losing the two machines that hold a chunk in between leaves it *stranded*, which is the only way for a generation to begin at once from the previous checkpoint.
[A stalled attempt is now tried again](bug-rollbacks-that-no-limit-listed.md), and that does not ask whether its chunks can be had. So 21 s of the wait are a regression. The rollback itself is old.

**Fix.** An attempt that stalls while its checkpoint is stranded is the last, and the log gives that reason. This has not been raced on real machines.

**Test.** `RebuildLimits.NoSecondAttemptIsMadeFromACheckpointThatHasLostAChunk` loses just two machines. Without the fix it shows the same four attempts.

**Open, as K161.** The rollback would go too if the survivors kept their logs until the announcement, and a crew could start from the announced checkpoint. That costs memory, and is untried.
