# A slow fire stood still when lit from an hourly perimeter

Found by a model that tested the forecasts. It is what [the fix of restarts](bug-restarts-freeze-a-slow-fire.md) left.

**Cause.** Only `perimeter.geojson` had `rim_ages`.

**Fix.** A rim is found for any time, so each feature of `hourly_perimeters.geojson` has its own.

**Test.** `test_a_slow_fire_goes_on_from_an_earlier_hour_of_each_run`.
