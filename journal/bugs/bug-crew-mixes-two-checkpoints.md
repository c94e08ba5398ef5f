# A crew mixed two checkpoints of one tick

**Found by** a model that tested saves and witnesses.

**How it showed.** A paused run lost sight of three of its seven stores, and saved its tick again. It was resumed, and a worker was killed. In 4 attempts of 11 the rebuild failed with "a tile has two owners", and the run rolled back. No wrong tick was seen.

**Cause.** The leader told checkpoints apart by their tick alone, and so sent a member the chunks of both.

**Fix.** An attempt names its checkpoint's order, and is sent no other's chunks. If that is replaced before the crew has loaded it, a new attempt begins.

**Test.** `RebuildLimits.ACrewLoadsOneCheckpointThoughItsTickIsSavedTwice`.

**Cost.** None.
