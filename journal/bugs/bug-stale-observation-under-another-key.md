# Stale observation under another key

**Found by** a model that tested the wildfire's readers. An observation that is hours old erases the fire.

**Cause.** `geojson.cpp` looks for `time` alone, and not for `Time`, `timestamp` or `poly_PolygonDateTime`.

**Fix.** Observations go through [the one reader](../one-vector-reader.md), which obeys a producer's time and refuses a label that it does not know.

**Tests.** `test_an_agencys_perimeter_keeps_its_time_in_a_file_and_live` and `test_a_time_under_another_label_is_refused_until_it_is_named`.
