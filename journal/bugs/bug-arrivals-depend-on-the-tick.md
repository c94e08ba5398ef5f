# Arrival times depended on the length of a tick

**This mended all but long ticks.** [A top speed](../top-speed.md) later mended the rest.

**How it showed.** The guide said that arrival times do not depend on `tick_s`. At ticks of a minute they differed by up to 56 s without embers, and by
minutes with them. Found by the review of b246a04.

**The cause.** Tiles exchange messages once in a tick. A path that started and ended within one tick, in different tiles, was heard of a tick
late. It kept its true time, so the lateness did not add up. But a slower path could have lit its cell by then, and handed on another trail and other embers.
An ember was a tick late even in its own tile. And a path's progress was rounded by the number of the tick in which the weather changed.

**What failed.** A late path was allowed to overrule a later arrival time and to spread again. At ticks of 60 s the worst delay stayed at 47 s, because what the slower path
has set off cannot be called back. It also changes arrival times that a forecaster has already seen. No rule can do in which a tile hears only of its own cells:
two runs that differ only in a fire that is about to cross into it give it the same cells and messages.

**The fix.** Each tile also works out the fire in its *halo*, the 32 cells around it, and throws that away at the end of the tick (`halo.hpp`). Every
waiting path is copied to the three other tiles whose halos hold its cell, and tiles near a fire report which of their cells are unburnt. A halo burns only where it has
a report, since a scar that sleeps sends none. Only a cell's own tile records it, counts its embers and gives off its smoke, and that tile is still sent every path. So
the smoke's account is untouched, and a path that the halo missed is merely late, as before. Embers now land in the tick in which they are due. Progress is rounded by the
time of the weather's change, and paths that tie are ordered by all that they hold.

These are the cells that differ from a run with ticks of 2 to 10 s, and the worst difference. The wind is about 8 m/s, but 4 in the first two rows.

| fire | `tick_s` | before | **halo of 32** | a trial with 64 |
| --- | --- | --- | --- | --- |
| a slope at 5 m, no embers; 39,000 cells | 60 | 5,843; 11 s | none | none |
| | 300 | 17,534; 94 s | 350; 0.2 s | none |
| the slope with embers; 130,000 cells | 10 | 3,299; 5 s | none | none |
| | 60 | 82,436; 124 s | 815; 65 s | none |
| | 120 | 104,911; 189 s | 5,165; 65 s | none |
| `valleys` at 12 m with embers; 92,000 cells | 60 | 35,339; 293 s | none | none |
| | 240 | 57,678; 801 s | 256; 13 s | none |
| the same in a wind that turns every 6 minutes | 60 | 44,837; 997 s | none | not tried |
| processor time, without smoke | | 1 | 2 to 4 | 5 to 7 |

**What is left.** No halo of a fixed width is exact. An ember flies with the wind, up to 500 cells if they are 1 m wide, and a halo that wide would be 276 tiles' work for
each tile. A path from a trail may also be due before the cell that offers it has caught, so the fire's speed does not strictly bound how far its influence goes.
A halo of 64 would cover every tick that [is allowed](bug-fast-fire-falls-behind.md) for fire on the ground. It needs two more bits than a path's 16 bytes have, and nine copies of each
path instead of four. Its trial borrowed the bits from the clock, and let no tile sleep.

Where a halo's fire differs from the true one, a cell at the border can be lit by a path or an ember that the neighbour never sends. It is still one that a fire could take.

An ignition that was due within a tick took the ground inside it when the tick began, and so wiped out any fire that crossed there before its time. Found by a tester of
the fix. The fire is now followed up to each ignition's time first, which `Wildfire.AnIgnitionTakesItsGroundOnlyAtItsOwnTimeWithinATick` shows.

The times of the forecast [depended on the tick too](bug-forecast-rounded-to-ticks.md).

**The tests.** `Wildfire.ArrivalTimesDoNotDependOnTheTick`, `Wildfire.ASleepingScarDoesNotBurnAgainInTheHaloOfTheNextTile`, and
`test_arrival_times_do_not_depend_on_the_tick` in `test_wildfire.py`.

**The cost.** The fire's spread takes two to four times the processor time, and sends four times the messages, and the reports besides. So an ignition needs more room to be accepted.
With smoke, `reference` took 31 s instead of 15 for the example's first 1,200 ticks, and 15 s instead of 10 for Santa Ana's first 200.
The model's reach is 64 cells longer, and it reads the ground 32 cells further out. Every wildfire has other digests, and `tests/golden/santa-ana.jsonl` was made again. The
messages in a checkpoint have another layout, so a wildfire that an earlier build began cannot be upgraded, and must not be forced.
