# A crew mixes two checkpoints of one tick (open)

**Found by** a model that tested saves and witnesses.

**How it shows.** A paused run lost sight of three of its seven stores, and saved its tick again. It was resumed, and a worker was killed. In 4 attempts of 11 the rebuild failed with "a tile has two owners", and the run rolled back. No wrong tick was seen.

**Cause.** `Rebuilds` tells checkpoints apart by their tick alone, and `Replayer::handle` adds up the chunks of its orders.

**An untried fix.** Name the checkpoint's order in `RebuildOrder` and `LoadOrder`, and begin again when it changes.

**Test.** None. It took ten machines, a slowed link and a race of under a second.
