# A fire that was lit in wet fuel never spread

**How it showed.** A perimeter that was lit in a damp spell had its inside marked as burnt, and its rim dropped. No cell burnt in the
three dry hours after it. Lit two minutes earlier, it burnt 3,182. Found by the review of b246a04.

**The cause.** `Front::catch_fire` dropped whatever arrived with no intensity. That was meant for embers, but it also took ignitions, and a
path that was due in the very millisecond of a change to wet.

**The fix.** Only an ember goes out in wet fuel. Everything else catches wherever the ground can ever burn, and its steps wait as others do.
A path has the intensity of the weather in which it ran. The same test of the ground now keeps the inside of an ignition out of firebreaks.

**The tests.** `AFireThatIsLitInWetFuelWaitsUntilItDries`, `ACellThatIsReachedJustAsTheFuelGetsWetCatches` and
`AnIgnitionBurnsNothingWithinAFirebreak`, in `wildfire_test.cpp`.

**The cost.** Such runs have other digests.
