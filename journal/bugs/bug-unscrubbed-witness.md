# The witness of a resting run was never checked

**Found by** a model that tested the stores. Two stores' files rotted in a paused run, which then did not resume after a power cut.

**Cause.** A store read `witness` only at its start, and wrote it only when the log grew.

**Fix.** After 30 s without a write it reads the file, and writes it again if it differs. The owner files and the scenario are still mended
only at a start.

**Test.** `StoreTest.AWitnessThatRotsOrVanishesIsWrittenAgainThoughTheLogStandsStill`.
