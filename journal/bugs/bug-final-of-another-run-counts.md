# A failed final snapshot passed in silence beside another run's

**Found by** a model that tested the stores.

**How it showed.** Two runs shared `--snapshots`, and ended on the same tick. The disk was full for the second, which exited with 0.

**Cause.** Whether another writer had been quicker was judged by the tick of the shared link `final`, which [may be another run's](bug-branch-stops-snapshots.md).

**Fix.** Writers, and the machines that wait for them, look at `final-RUN` and `withdrawn-RUN`. A machine that polls no gateway has the run's name from its store.

**Test.** `FinalSnapshot.IsNotThatOfAnotherRunWithTheSameTick`.
