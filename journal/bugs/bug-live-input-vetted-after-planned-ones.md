# A live input was vetted after the inputs of later ticks

**Found by** a model that tested models of its own.

**How it showed.** `--inputs` opened a well in tick 5,000. A live input that closed it in tick 13 was acknowledged. The workers refused it, and the run halted at every start.

**Cause.** The leader's model has every planned input from the start, and took live ones after those. The workers take them in the order of their ticks.

**Fix.** A batch is added to a model with only the inputs up to its tick, and the later ones follow. If one of those then fails, the live input is refused. Its trial has those of the ticks that it steps. A branch's `--inputs` are merged with its snapshot's in the same order.

**Test.** `test_live_inputs_come_before_those_that_are_planned_for_later`, which fails without the fix, and `Vetting.ALiveInputComesBeforeThoseThatArePlannedForLater`.

**Cost.** Each batch adds the later inputs twice more. A tester of the fix planned 150 perimeters of 50 kB: a live input was then bound 45 to 88 ticks ahead, against 9 to 11 before.
The first version did so for each input, and a simulated run with a slow model then answered nobody for a minute.

**The delay** (K40). In the simulator it was 104 ticks with 8,000 planned inputs, against 8 with one. A model may now say which inputs *commute*: they are accepted and act the same wherever they come among the others.
The leader adds such planned inputs once, and tries such live ones on the model that has everything. All of the hotspot's inputs commute, and all of the wildfire's but its weather.
`ManyInputs.PlannedOnesDoNotDelayALiveOne` fails without that. Beside 14 MiB of planned perimeters, a real run bound a wind 147 ticks ahead before, and 9 now.

**What is left.** Live weather still waits for planned weather to be added twice, and so does any input of a model that says nothing. One pass cannot be avoided: only the model knows whether a later input is still accepted, and once the live one is acknowledged it is too late to ask.
The second pass, and the first attempt that misses its tick, could be. A trial also steps the overlapping inputs of its own tick. `KnownIssue.PlannedInputsThatDoNotCommuteDoNotDelayALiveOne` shows the first case.
