# The audit with rebuilding as the default

Somebody who wrote none of the code repeated [the last audit](audit-of-the-last-fixes.md), now that `init` chooses rebuilding.

## Sound stores are blamed after a restart

The last audit saw "the last checkpoint is not reaching the stores" after a restart of everything, and did not trace it.
A checkpoint is ordered a few ticks ahead. If all processes die just then, the next leader inherits the order, and abandons it 10 ms later
with "a copyset has lost its quorum", before the stores have greeted it. That sets `stores_have_failed_`, which `Checkpoints::restart` leaves
and only the next save clears. Nothing else is affected. `tests/known_issues/test_stores_blamed_after_a_restart.py` showed it in 3 runs of 3 on a1e99fae.
A first version, which crashed after the checkpoint's tick, showed nothing.
