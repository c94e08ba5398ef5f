# The map drew marks, tiles and longitudes in the wrong place

**How it showed.** On a dense screen firebreaks were drawn about 10 km off. Across longitude 180, XYZ tiles missed fires and
the probe gave longitudes from the other side of the world. A double click added an input twice.

**Cause.** A scale was left on a canvas that OpenLayers reuses. Longitudes were interpolated across their seam. Each click
sent its own input.

**Fix.** The canvas is restored after drawing. Longitudes are unwrapped. The second press of a double click sends nothing,
and an input whose fate is unknown keeps its key if it is sent again.

**Test.** `test_the_page_shows_what_is_so` in `tests/cluster/test_map.py`, in Chromium, and
`MapTile.ShowsBothSidesOfLongitude180`.

**Cost.** None.
