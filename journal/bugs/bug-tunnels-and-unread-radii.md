# A tunnel was a barrier, and a timed feature's radius was passed over

Found by a model that tried the vector reader.

**Cause.** No label said that a line is underground, and unknown numbers were refused only if the feature had no time.

**Fix.** Lines that OpenStreetMap or the NHD put underground are left out, with a note. A point or a barrier that has no size is refused for any unknown number.

**Cost.** A run of an earlier edition keeps its tunnels, and refuses new ones. More files need `ignore_properties`.

**Test.** `test_a_road_in_a_tunnel_stops_no_fire` and `test_a_number_that_may_be_a_size_is_not_passed_over_beside_a_time`.
