# Nordic points of the compass lost their east

Found by a model that tested users' files. `NØ` was read as north.

**Cause.** Values were compared without their letters outside ASCII.

**Fix.** Such a point is refused.

**Test.** `test_a_point_of_the_compass_loses_no_letter`.
