# A large memo took a worker beyond its memory limit

**Found by** a model that tested replicas.

**How it showed.** With 1,000 places in one tile, workers of 192 MiB and four threads took 374 MiB by tick 3,999.

**Cause.** The budget counted a memo only in its tile and its checkpoint. Every thread that had ever stepped the tile kept two more copies: the wildfire's of the diary, and the runtime's of the next memo.

**Fix.** The wildfire hands over its diary in three pieces, with no copy. A thread frees its room for a memo of over 1 MiB after the step. That one copy is counted: such a memo weighs half as much again.
That still left 186 MiB, since pages were warmed up to the limit for tiles that never use them. None are now warmed for tiles that vary in size.

**Cost.** The room is allocated again in each step of such a tile.

**Test.** `Places.NoCopyOfALongDiaryOutlastsItsStep`.
