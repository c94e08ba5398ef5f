# An observation was weighed against too little of the fire

Found by a model that tried the vector reader. In the guard against erasing most of a fire, one with far more smoke than ash got as few as 26 samples.

**Cause.** The survey's step went by all the active cells.

**Fix.** If it finds under 1,024 burnt cells, it looks again with a finer step, around those that it found.

At first that was one box around them all, so small fires that lay far apart got no finer step (K93). Now each group of cells has a box of its own, and all share one step, so the sample stays even.

**Cost.** Such an observation may take up to 16 more queries. A fire so small that the first look misses it counts for nothing, and is on average less than one of that look's samples.

**Tests.** `Observation.IsWeighedByManyCellsHoweverMuchSmokeThereIs` and `Observation.IsWeighedByManyCellsOfSmallFiresThatLieFarApart`.

The same trial noted that a replay's smaller fire might be surveyed. That could not be shown, since no query is answered from before the highest published tick.
`test_an_observation_that_comes_during_a_replay_is_weighed_against_the_present` passes with or without this fix, and keeps it so.
