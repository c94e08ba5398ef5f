# Large wildfire inputs hold up the tick that they are bound to

**How it shows.** In a burst of 70 inputs of 6,000 corners each, one tick took 2.5 s. At 6c6397a the longest gap was under 0.5 s with two or four cores for the whole cluster, and 1.6 s and 2.5 s with one.
Found by the outside audit.

**Cause.** It is the model's own work, and not the vetting. The tick of 2.5 s had 24 inputs. Its slowest worker waited 1.3 s for them to be added to its model, and the step took 1.2 s. Even with free cores, a step takes
about 60 ms for each such perimeter. All the inputs that have been vetted when a tick is sealed are bound to it, so the slower the ticks, the more each gets.

**Fix.** An input of over 4 KiB goes to the next tick once those of its own would take half of the period, at 2 us a byte, which is what these perimeters took.
A batch may thus span several ticks, so a burst is acknowledged as quickly as before. An unpaced run has no period to keep, and the last tick takes all that are left.
The vetting's own time would follow the model better than bytes do, but on a busy host it would also scatter inputs that cost nothing.

**Cost.** The last of 70 such inputs takes effect 70 ticks later, and so does a small one that follows it. Overlapping ignitions in different ticks each reserve their own room.

**Test.** `LargeLog.EachLargeInputOfABurstHasATickOfItsOwnAndSmallOnesShareIt` fails without the fix.

**Still open.** One observation of 100,000 corners takes up to 851 ms by itself, which only a faster model would cure.
