# A live input was vetted after the inputs of later ticks

**Found by** a model that tested models of its own.

**How it showed.** `--inputs` opened a well in tick 5,000. A live input that closed it in tick 13 was acknowledged. The workers refused it, and the run halted at every start.

**Cause.** The leader's model has every planned input from the start, and took live ones after those. The workers take them in the order of their ticks.

**Fix.** A batch is added to a model with only the inputs up to its tick, and the later ones follow. If one of those then fails, the live input is refused. Its trial has those of the ticks that it steps. A branch's `--inputs` are merged with its snapshot's in the same order.

**Test.** `test_live_inputs_come_before_those_that_are_planned_for_later`, which fails without the fix, and `Vetting.ALiveInputComesBeforeThoseThatArePlannedForLater`.

**Cost.** Each batch adds the later inputs twice more. A tester of the fix planned 150 perimeters of 50 kB: a live input was then bound 45 to 88 ticks ahead, against 9 to 11 before. That is open.
 The first version did so for each input, and a simulated run with a slow model then answered nobody for a minute.

**Expected failure.** `KnownIssue.PlannedInputsDoNotDelayALiveOne`: 104 ticks ahead with 8,000 planned inputs, against 8 with one. The simulator charges for each input, and not for its bytes.
