# The forecast was rounded to whole ticks

**How it showed.** A line of the forecast took effect at the nearest start of a tick, and of several lines there only the last counted. So a gust or a shower that was shorter
than a tick was lost, or lasted a whole one. The guide said that lines may be any time apart. Found by a tester of the clients, and by a developer
while mending [arrival times](bug-arrivals-depend-on-the-tick.md).

**The cause.** A step knew only one present weather, and timed the waiting paths again only when it began.

**The fix.** A step takes the fire through each period of its tick in turn, and times the waiting paths again between them, just as it does between ticks. Lines
keep their times to the millisecond. Smoke is carried by the tick's mean wind. A live wind still acts from the start of its tick.

**The test.** `Wildfire.ALineOfTheForecastActsAtItsOwnTimeWithinATick`.

**The cost.** A long tick no longer saves the work of a dense forecast: each line costs what it would with short ticks. A run whose lines fall within ticks has other results.
