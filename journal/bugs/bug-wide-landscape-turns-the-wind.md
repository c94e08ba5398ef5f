# A wide landscape turned the wind

Found by a model that tested users' files. At the side of a landscape 609 km wide, the fire headed 5.4 degrees off.

**Cause.** North was taken in the middle alone.

**Fix.** Where north turns by half a degree or more, the import gives a mesh of turns, by which each zone's wind and
each plot's aspect is turned. Smoke still goes by one wind. Narrower landscapes keep their results.

**Test.** `test_a_south_wind_drives_the_fire_to_true_north_at_the_side_of_a_wide_landscape`.
