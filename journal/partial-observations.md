# Observations of part of a fire

**The problem.** An infrared flight saw one flank, and its perimeter erased 1,363 of 1,407 ha, as documented.

**`within`.** Land that was not seen counts as held by the observation, so no cell, path or ember there is refuted, and the front needed no change. What is lit is cut off at the edge of the area.
Two observations in one tick overrule each other only where both saw. At first only the latest tick's observations refuted paths, and [erased fire came back](trial-of-the-vector-reader.md). Now each does, back to the last one of all the land.

**Knowing that most would be erased.** The model has no cells when it takes an input.

| option | why not, or why |
| --- | --- |
| every observation must have `within` or `erase` | Feeds would always send `erase`, and be no safer. |
| decide in the tick | No tile knows the whole fire, and the input has been acknowledged by then. |
| ask the workers for the overlap | Exact, but vetting would wait for a query of the whole grid. |
| **compare areas, by the run's totals** | Chosen. If the perimeter and the unseen land hold fewer cells than half of `burnt_cells`, most is surely erased. |
| **compare with where the fire was lit** | Chosen too. It finds a large perimeter in the wrong place, and one fire of two left out, with no totals. |

Fire that is under a minute old is left out of the second check, so that a slip can be put right at once.

**Planned inputs** are taken before their fire exists. So a run with `--inputs` is first computed in one process, as far as the last observation that a large enough fire
would put in doubt. That can double a hindcast's time. Halting at the input's tick would cost nothing, but the log would have to mark which inputs are still to be weighed.

**Open.** Areas are compared, and not their overlap. A large perimeter that holds the origin, but lies mostly beside the fire, passes both checks.
So does a `within` that covers the fire but little of the landscape. `tests/known_issues/test_observations.py` shows the first.

**Tests.** `partial_observations_test.cpp`, `test_erasure.py`, and `test_a_live_run_refuses_to_erase_most_of_its_fire_unless_it_is_told_to`.
