# Wind height in a name

**Found by** a model that tested the wildfire's readers. A netCDF wind named like `10m_wind_speed`, or a GeoTIFF copy of one, is taken for a wind at 20 ft.

**Cause.** `HEIGHT_IN_NAME` must match the whole name.

**Open.** No fix has been tried, and no test shows it.
