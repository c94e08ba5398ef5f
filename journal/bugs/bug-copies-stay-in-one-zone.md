# Copies stayed in one zone

**Found by** a model that tested the stores. What was saved while a zone was away stayed in the other, and the status missed no copy.

**Cause.** A chunk was settled on any three machines. Zones counted only when it was written.

**Fix.** Writing, counting and repairing all ask `zones_to_span`. A lacking zone is a missing copy, and a lasting store there fetches one,
even on a slow machine. The chunk then has four or five copies, since none is deleted.

**Test.** `ManyStores.AChunkThatLacksAZoneMissesACopyAndIsGivenOneThere`.
