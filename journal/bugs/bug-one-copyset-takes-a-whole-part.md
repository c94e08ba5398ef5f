# One copyset takes a writer's whole part (open)

**Found by** a model that tested saves and witnesses.

**How it shows.** One machine computes, and six stores together hold 9.9 times the state, where the manual asks for 9. Three of them fill up while the others are empty, and the run halts.

**Cause.** `CheckpointOrder::copyset_of` sends a whole part to one copyset, whatever its bytes or room. So a store needs two or three times the largest copyset's share.

**An untried fix.** Deal chunks, not parts, by the stores' free room.

**Test.** `test_one_workers_checkpoint_is_spread_over_the_stores` in `tests/known_issues/test_growth.py`.
