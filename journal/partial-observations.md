# Observations of part of a fire

**The problem.** An infrared flight saw one flank, and its perimeter erased 1,363 of 1,407 ha, as documented.

**`within`.** Land that was not seen counts as held by the observation, so no cell, path or ember there is refuted, and the front needed no change. What is lit is cut off at the edge of the area.
Two observations in one tick overrule each other only where both saw. At first only the latest tick's observations refuted paths, and [erased fire came back](trial-of-the-vector-reader.md). Now each does, back to the last one of all the land.

**Knowing that most would be erased.** The model has no cells when it takes an input.

| option | why not, or why |
| --- | --- |
| every observation must have `within` or `erase` | Feeds would always send `erase`, and be no safer. |
| decide in the tick | No tile knows the whole fire, and the input has been acknowledged by then. |
| ask the workers for the exact overlap | Vetting would wait for a query of the whole grid. |
| compare areas, by the run's totals | Built first, and replaced. A large perimeter beside the fire passed, and so did a `within` that covers the fire but little of the landscape. |
| **count the overlap in a sample** | Chosen. See below. |
| **compare with where the fire was lit** | Chosen too. It finds a large perimeter in the wrong place, and one fire of two left out, with no cells. |

Fire that is under a minute old is left out of the second check, so that a slip can be put right at once.

**Planned inputs** are taken before their fire exists. So a run with `--inputs` is first computed in one process, as far as the last observation that
puts out any land without `erase`. That can double a hindcast's time. Halting at the input's tick would cost nothing, but the log would have to mark which inputs are still to be weighed.

**The sample.** The gateway asks an ordinary query of the whole map, with a step that gives at most 262,144 active cells, and keeps up to 4,096 of the burnt ones.
They travel with the command, and not into the log, so the leader needs no new way to reach the workers, and old logs replay as they did.
The leader judges, since only it knows whether the key is a retry and what else the tick holds. `reference` takes the same window from its own tiles.
A share near a half is right to about a hundredth. A fire with 10,000 times more smoke than ash gets only 26 samples.

The cluster's sample is as old as an input's delay. So observations that are bound to the ticks between are first applied to it.
The price is that an observation without `erase` waits for a query, and gets 503 during a recovery. The leader's copy of the totals is gone.

**Tests.** `partial_observations_test.cpp`, `test_erasure.py`, and `test_a_live_run_refuses_to_erase_most_of_its_fire_unless_it_is_told_to`.
