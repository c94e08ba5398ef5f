# An erased false alarm slowed the true fire

Found by a model that tested the wildfire. With an alarm 650 m away erased, hourly true observations left 113 cells of 118.

**Cause.** [The fix for erased fire](bug-erased-fire-returns.md) doubts old paths in any square of 64 cells where fire was ever erased.

**Fix.** Only erased fire that touches the perimeter marks its square. An old path that starts clear of the perimeter, or waits for a cell beyond a leap, must come from erased fire, and is dropped.
Marking all within a leap (12 cells) left nearer alarms slowing the fire. By reading, erased fire that touches the perimeter still does. Forgetting the mark at the next observation is what once brought erased fire back.

**Tests.** `test_a_false_alarm_does_not_slow_the_true_fire`.
