# Local times were an hour off beyond a change of the clocks

Found by a model that tried the product as an analyst, and listed as a known issue. Nothing was said.

**Cause.** `time_zone` is a fixed offset.

**Fix.** Times with no zone of their own are refused across a night on which that zone may change its clocks. Hourly
lines are taken, since they would skip or repeat an hour, and stations keep standard time. A table of zones was
rejected, since every worker must read a time alike. The nights are those of North America, Europe, Australia and New
Zealand, and not Chile's, for one.

**Test.** `test_local_times_do_not_cross_a_change_of_the_clocks_unseen`.
