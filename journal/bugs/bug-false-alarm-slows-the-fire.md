# An erased false alarm slowed the true fire

Found by a model that tested the wildfire. With an alarm 650 m away erased, hourly true observations left 113 cells of 118.

**Cause.** [The fix for erased fire](bug-erased-fire-returns.md) doubted old paths in any square of 64 cells where fire was ever erased. Old meant older than the
latest observation, so each true one cut the paths back again.

**Fix.** Only erased fire that touches the perimeter marks its square. An old path that starts clear of the perimeter, or waits for a cell beyond a leap, must come from erased fire, and is dropped.
The mark is now the time of the erasure, and only paths that set out before it are in doubt. Here are the cells after 12 hours, with an alarm at the fire's back that is erased after one:

| | with no alarm | erased, and never observed again | observed hourly, before | now |
| --- | --- | --- | --- | --- |
| timber litter | 198 | 194 | 191 | 195 |
| timber and shrub | 4,011 | 4,003 | 3,984 | 4,006 |

So later observations no longer add to the loss. The erasure itself still costs the true fire in its square some of its way, once, since a path does not say which fire it is of.

**What failed.** Marking all within a leap (12 cells) left nearer alarms slowing the fire. Forgetting the mark at the next observation is what once brought erased fire back.

**Tests.** `test_a_false_alarm_does_not_slow_the_true_fire`, `test_true_observations_do_not_slow_a_fire_that_was_once_corrected`.

**Cost.** 64 bytes in the memo of a tile near erased fire.
