# A wind that swings made the fire too small

**How it showed.** In a wind that swung by 15 degrees, fires burnt 4 to 18% less than in a steady one, where they should have burnt more. Against
the right answer it was worse: the longest ellipse, with a swing every second, burnt 511 cells instead of 1,053.
Found by a developer, while fixing [another](bug-frequent-weather-shrinks-the-fire.md).

**The cause.** Every path was straight. The quickest way through changing weather goes with each wind in turn, and a path could turn only at the centre of a cell.

**The fix.** By Huygens's principle, a point of the front on even ground keeps facing one way whatever the wind does. A path that has seen the weather change
therefore has a bearing. While it waits, it is timed as a straight front with that bearing, which no tack can beat, and which needs only its progress. When
that front is due, the path is settled: `Tacking` searches for the bearing whose ray ends at the cell, and the path takes that ray's time if it beats the
straight line. A ray runs over the real ground, and stops at firebreaks and at ground that cannot burn.

**The tests.** `AWindThatSwingsBurnsTheSumOfItsEllipses` and `AFireDoesNotTackOverAFirebreak` in `wildfire_test.cpp`, and
`test_a_wind_that_swings_quickly_burns_no_less_than_a_steady_one` in `test_wildfire.py`.

On uneven ground no formula gives the answer, but straight paths approach it as the cells shrink. These are the hectares burnt after 40 minutes in `valleys`,
with a new wind every two minutes, of 6 to 12 m/s and with a standard deviation of 25 degrees:

| `cell_m` | 30 | 10 | 3 | 1.5 |
| --- | --- | --- | --- | --- |
| straight paths | 135.6 | 149.0 | 156.9 | 159.7 |
| with tacks | 156.2 | 159.8 | 161.6 | 162.3 |

**The cost.** Runs whose weather changes have other digests, and so have those recorded in `live_inputs_test.cpp` and `test_threads.py`.
Runs in steady weather, such as Santa Ana, are as they were.
A path is still 16 bytes, and a tile is no larger. But 12 bits of a path's progress now hold its course and bearing, so a run that was saved by an earlier build,
in weather that changes, would be misread. The storage version has risen, so it is refused. A tile reads the ground 56 cells around it instead of 46.

The first 1,500 ticks of `examples/wildfire.toml` take 10.3 ms of processor time each instead of 5.8, and 48 MiB as before. Without smoke, fires in
changing weather took two to ten times as long. Those are single runs on a busy machine.
