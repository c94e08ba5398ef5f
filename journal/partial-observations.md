# Observations of part of a fire

**The problem.** An infrared flight saw one flank, and its perimeter erased 1,363 of 1,407 ha, as documented.

**`within`.** Land that was not seen counts as held by the observation, so no cell, path or ember there is refuted, and the front needed no change. What is lit is cut off at the edge of the area.
Two observations in one tick overrule each other only where both saw. Only the latest tick's observations refute paths, so a lead of a few cells that an earlier one would still have cut short may survive a later one elsewhere.

**Knowing that most would be erased.** The model has no cells when it takes an input.

| option | why not, or why |
| --- | --- |
| every observation must have `within` or `erase` | Feeds would always send `erase`, and be no safer. |
| decide in the tick | No tile knows the whole fire, and the input has been acknowledged by then. |
| ask the workers for the overlap | Exact, but vetting would wait for a query of the whole grid. |
| **compare areas, by the run's totals** | Chosen. If the perimeter and the unseen land hold fewer cells than half of `burnt_cells`, most is surely erased. |
| **compare with where the fire was lit** | Chosen too. It finds a large perimeter in the wrong place, and one fire of two left out, with no totals. |

Fire that is under a minute old is left out of the second check, so that a slip can be put right at once.

**Open.** An input that `up --inputs` plans, or a branch's, is taken before its fire exists, so it gets only the second check. `test_planned_erasure.py` shows that.
A perimeter that is large, and holds the origin, but lies mostly beside the fire passes both.

**Tests.** `partial_observations_test.cpp`, and `test_a_live_run_refuses_to_erase_most_of_its_fire_unless_it_is_told_to`.
