# A strip of fire beside a road lit nothing

Found by a model that tested [the fix for roadside ignitions](bug-roadside-ignition.md). An observed spot of 20 x 90 m, 4 m beyond a firebreak, never burnt.

**Cause.** That fix left out observations, and all polygons over six cells long.

**Fix.** Any ring up to two cells broad lights the nearest free cells on its own side, unless it is drawn around whole cells, as a run's own is.
An observation that is large enough to be condensed kept only cells, and so still lost such a strip. Its thin rings now follow each stencil, to a 1,024th of a cell.
That adds about 10 bytes to the log for each of their corners, which count towards the limit of 4 MiB.

**Test.** `test_a_strip_of_fire_just_across_a_firebreak_spreads`, `test_a_large_observation_keeps_a_strip_of_fire_beside_a_firebreak`.
