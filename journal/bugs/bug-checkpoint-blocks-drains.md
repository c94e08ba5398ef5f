# A checkpoint that could not finish blocked every drain

**Found by** a model that tested the stores. The last worker vanished just before a checkpoint was due. While the run waited for workers, no `node` with a
store could drain.

**Cause.** The stores of a checkpoint under way may not leave, and one whose tick was unpublished was never abandoned. Nor was one under an alarm.

**Fix.** A checkpoint that holds back a store is abandoned if its tick is not recorded yet, and hurried otherwise. Under an alarm it holds back none.
Abandoning it whenever the generation is over was rejected: a silent worker may come back, and a tick can stand still for other reasons.

**Test.** Transcript 343.
