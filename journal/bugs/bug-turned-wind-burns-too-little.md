# A strong wind that turned far burnt too little

**How it showed.** Chaparral in 15 m/s, turned by 190 degrees, burnt up to 26% less than the sum of its ellipses, by the angle to the grid. Found by a model that tested the forecasts.
A sweep of more angles found 45% at a turn of 120 degrees. A young, narrow fire lagged too.

**The cause.** Not the limit on a tack's width, which was the first guess: the lag grew for as long as the second wind blew. A narrow fire reaches a cell some way off
before either neighbour that lies towards it. Only a leap gets there in time, and a cell leapt only the way that its own fire had come. A flank that had to run the other way never found its direction.

**The fix.** Each cell also leaps along the runs of Mirebeau's stencil for its present ellipse (`leaps.hpp`). A round fire has none.

These are the worst shares of the exact area, over 6 turns and 30 angles, and single timings of 8 hours of Tubbs on a busy machine:

| the stencil is halved until runs | the leaps start from | worst | processor s |
| --- | --- | --- | --- |
| (none) | | 0.555 | 1.28 |
| do not lead backwards | the trail | 0.973 | 1.49 |
| the same | the cell and the trail | 0.973 | 1.63 |
| keep half the speed | the cell | 0.948 | 1.65 |
| **the same** | **the trail** | **0.986** | 1.59 |
| the same | the cell and the trail | 0.986 | 1.94 |

**The cost.** Old and new in turn, three times, on a busy machine: Tubbs took 1.05 to 1.23 s and takes 1.52 to 1.71. `gusty.toml` took 29 to 33 s and takes 40 to 48.
With crowns and the weather's rasters, Tubbs scores 0.536 for 0.528, and Camp 0.516 for 0.515. Nothing was fitted again.

**The tests.** `AWindThatTurnsFarBurnsTheSumOfItsEllipsesAtAnyAngleToTheGrid` and `AYoungNarrowFireKeepsUpAtAnyAngleToTheGrid`.
