# True observations stopped the fire

**How it showed.** Tubbs, sent its own perimeter every 20 minutes, burnt 761 cells for 44,047. Found by a model that tested the forecasts.

**The cause.** An observation dropped every path and ember, and lit its rim from the centres of cells.

**The fix.** Only cells beyond the perimeter, and the rim beside them, are put out. A path is dropped if it would already have burnt a cell beyond it,
and an ember if its thrower lies beyond. Embers now carry their thrower, and a burnt tile follows its halo until that has burnt too, so digests change.
[Restarts from an exported perimeter](bug-restarts-freeze-a-slow-fire.md) still lose the way between cells.

**What failed.** That alone still changed the flames of 8 to 10% of Tubbs's cells. On uneven ground a true path may pass a cell that the model lights late,
so it was dropped, and embers magnified the difference. Now a path is in doubt only near fire that was erased. A tile keeps a bit for each 32 x 32 cells of its halo,
in two bytes of its memo that were always zero.

**The tests.** `AnObservationThatAgreesLeavesTheFireAsItIs` and `test_going_on.py` demand the same bits as the unbroken run.
`AfterAnObservationTheFireIsThatOfThePerimeterAlone` is exact, with embers, where the whole rim is wrong. Its first case now allows the lead of one cell that agrees.
