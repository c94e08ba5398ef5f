# A large tile takes its worker over the limit

**Found by** a model that tested runs at their limits.

**How it shows.** With as many named places in a tile as the manual allows, the tile grows to 20 MiB and more. With no fault and no query, workers reached 86 of 80 MiB, and up to 111 of 96.

**Cause.** By reading, the budget allows about three times a large tile. A step holds the old slot, `memo_after` and the new slot at once, and a chunk or a shipment adds a whole copy.

The pages of a packed chunk are then kept as spares, which the heap cannot use, and others are warmed for the next checkpoint even if none is ever ordered.

**Fix.** What a memo has beyond 1 MiB weighs two and a half times its size, and not one and a half. A worker so has room for it five times. The weight goes wherever the tile does, so the balancer, a crew and the vetting allow for it too.

Releasing the spare pages before each large step would have needed only four. But a long run with a few places has such a tile, and its worker would then have given up gigabytes of warm pages in every tick.

**Test.** `test_workers_step_a_large_tile_within_their_limit` in `tests/cluster/test_memory_limits.py`.

**Cost.** The largest tile that a worker takes is two fifths smaller. A memo of 64 MiB needs a worker of about 450 MiB.
