# A time that was only in a raster's name was passed over

**Found by** a model that read [the weather's readers](../one-reader-on-every-route.md). It was K91.

**How it showed.** `speed_20240801_18.tif`, whose band has no time, was steady weather from now, or from the run's start, though it was of six hours later.

**Cause.** Only labels were searched for times.

**Fix.** If no band has a time, a whole date or an hour such as `t18z` in the file's name is refused. New weather then needs `first_band_s` or `from`, and a scenario the name in `ignore_labels`.
It is not read, since a name does not say its zone, nor whether that is when the file holds, was issued or was saved. Leads and bare months do not count in a name: `f100` may be a fuel, and `2_marshall` a fire.

**Cost.** A scenario with such a file needs that line before its next import.

**Tests.** `test_a_time_that_is_only_in_a_rasters_name_is_refused` and the two after it.
