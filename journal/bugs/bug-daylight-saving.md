# Local times were an hour off beyond a change of the clocks

Found by a model that tried the product as an analyst, and listed as a known issue. Nothing was said.

**Cause.** `time_zone` is a fixed offset.

**Fix.** Times with no zone of their own are refused across a night on which that zone may change its clocks. Hourly
lines are taken, since they would skip or repeat an hour, and stations keep standard time. A table of zones was
rejected, since every worker must read a time alike. At first the nights were only those of North America, Europe, Australia and New
Zealand, so Chile's times were still an hour off. But a refusal is only ever of a new file, so machines need not agree on it. The system's database
now adds every other place's nights. The built-in ones remain for a machine without it. A zone's file is read as far as it lists its changes, which on Debian is to 2037.

**Tests.** `test_local_times_do_not_cross_a_change_of_the_clocks_unseen`, `test_every_countrys_change_of_the_clocks_is_known`.

**Cost.** More nights are refused: New York's summer offset is also Chile's winter one. A process that meets a gap in local times reads some 400 small files, once.
