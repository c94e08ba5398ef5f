# Loading is outside the memory budget (open)

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** Workers of 52 MiB reached 53 to 60 MiB while a new generation or a crew loaded the saved tick. Workers of 64 MiB and more stayed within their limits.

**Cause.** By reading, `MemoryBudget` counts no chunk. A loader holds up to six, and unpacks each into up to 4 MiB, while the program itself takes 26 MiB of the 32 of headroom.
Relayed frames [have no share either](../versions-of-tiles.md), though no overrun by them has been seen.

**An untried fix.** Give loading a share of the budget, and let that set how many chunks are in hand.

**Test.** `test_small_workers_load_a_tick_within_their_limit` in `tests/known_issues/test_memory_limits.py`.
