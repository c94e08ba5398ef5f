# Frequent changes of weather shrank the fire

**How it showed.** With a line of weather for each second, in which the wind wavered by 0.001 m/s, a slow fire burnt 11 cells instead of 213.
A long fire also burnt 46% less if its dry spells were parted by wet ones, and 17% less if lulls were put between its spells of wind.
Found by the review of b246a04.

**The cause.** A long ellipse needs its trails and leaps ([fire-spread.md](../fire-spread.md)), and three rules threw them away to save time.
A trail was dropped once it spanned 4,096 changes. A path from a trail was dropped while the fuel was wet. And it was dropped if another
would beat it in the present weather.

**The fix.** All three are gone: a path is kept until its cell has burnt. So that a morning does not pay for the readings of the night, the timing of
a path passes over all the winds of a stretch of weather in which the moisture is the same and the fuel is too wet.

**The tests.** `ThousandsOfReadingsForEachCellDoNotShrinkAFire`, `SpellsOfWetFuelOnlyDelayAFire` and `LullsDoNotShrinkAFire`, in
`wildfire_test.cpp`. An older test demanded that the morning never read the winds of the day before, which is just what a trail must do. It now
demands that of the night alone, and `TheWindsOfAWetNightCostNothingInTheMorning` covers the morning.

**The cost.** Runs whose weather changes have other digests, and more paths wait as messages. A cell that catches takes time for every reading in dry
weather since the fire was 32 cells away, with no bound. The case above took about 16 s instead of 3.

**What was left.** The fire could not tack with a wind that swings. [It now does](bug-swinging-wind-shrinks-the-fire.md).
