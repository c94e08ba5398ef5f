# The import misread mirrored, turned and transparent rasters, and dates

**How it showed.** In a mirrored CRS a west wind drove the fire west. A raster turned by 180 degrees had plots of -30 m. What
an alpha band hid burnt. An ignition whose date was under a name such as `seen` was lit at the start. The advice for a
missing CRS led to invalid TOML. Found by the review of b246a04.

**Cause.** The test of scale could not see a mirror or a sign, the view of a band dropped the alpha band, and dates were
looked for by two names alone.

**Fix.** A mirrored grid is laid on UTM, and a flipped one is read the right way up. An alpha band is nodata. A feature with
no time is refused if any name or value looks like one. The advice shows the whole table.

**Test.** `tests/cluster/test_awkward_rasters.py`.

**Cost.** A feature with a number that merely looks like a date needs `"time_s": 0`.
