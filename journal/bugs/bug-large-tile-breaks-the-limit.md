# A large tile takes its worker over the limit (open)

**Found by** a model that tested runs at their limits.

**How it shows.** With as many named places in a tile as the manual allows, the tile grows to 20 MiB and more. With no fault and no query, workers reached 86 of 80 MiB, and up to 111 of 96.

**Cause.** By reading, the budget allows about three times a large tile. A step holds the old slot, `memo_after` and the new slot at once, and a chunk or a shipment adds a whole copy.

**An untried fix.** Set aside two more copies of the largest tile for each thread, or let a memo be appended to in place.

**Test.** `test_workers_step_a_large_tile_within_their_limit` in `tests/known_issues/test_memory_limits.py`.
