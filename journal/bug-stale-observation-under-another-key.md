# Stale observation under another key

**Found by** a model that tested the wildfire's readers. An observation that is hours old erases the fire.

**Cause.** `geojson.cpp` looks for `time` alone, and not for `Time`, `timestamp` or `poly_PolygonDateTime`.

**Open.** No fix has been tried, and no test shows it.
