# A flank was up to 3.6 times too intense

**The cause.** Byram's intensity takes the speed of the front at right angles to itself. The model took the speed along the path, as Behave does "from the ignition point".
On the flank of a long fire the path runs almost along the front. Every comparison that we had was of the head, where the two are equal.

**The fix.** The front's speed is one over the gradient of the arrival time, measured along the slope. The ellipse gives that gradient for the direction in which the path ran.
Taking it from the neighbours' arrival times was not tried: half of them have not caught yet.

| grass (GR2), 12 mph at midflame | 897f3e2 | after | from the arrival times |
| --- | --- | --- | --- |
| the flank's intensity, kW/m | 1,268 | 337 | 355 |
| its flames, m | 2.07 | 1.13 | 1.15 |
| cells with flames under 4 ft, of 4 to 8, and of 8 to 11 | 3, 35 and 62% | 25, 59 and 17% | |

Flanks now throw fewer embers, and flame for longer. The test is `Wildfire.IntensityFollowsTheSpeedOfTheFrontAllRoundAFire`.
