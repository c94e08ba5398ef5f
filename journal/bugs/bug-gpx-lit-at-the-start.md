# A GPX track was lit at the start

Found by a model that tested users' files. It burnt 924 cells for 174.

**Cause.** Its times are in a layer of points, which was skipped.

**Fix.** A track has its points' time. If they have several, it is refused.

**Test.** `test_a_gpx_track_is_lit_at_its_time`.
