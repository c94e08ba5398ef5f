# The map drew marks, tiles and longitudes in the wrong place

**How it showed.** On a dense screen firebreaks were drawn about 10 km off. Across longitude 180, XYZ tiles missed fires and
the probe gave longitudes from the other side of the world. A double click added an input twice. Found by the review of b246a04.

**Cause.** A scale was left on a canvas that OpenLayers reuses. Longitudes were interpolated across their seam. Each click
sent its own input.

**Fix.** The canvas is restored after drawing. Longitudes are unwrapped. The second press of a double click sends nothing,
and an input whose fate is unknown keeps its key if it is sent again.

**Test.** `test_the_page_shows_what_is_so` in `tests/cluster/test_map.py`, in Chromium, and
`MapTile.ShowsBothSidesOfLongitude180`.

**Cost.** None.

**The key outlived a refusal.** The page also kept the key of an input that had been refused. A refusal is final for its key, so sending the
same input again could only repeat it, even once there was room. The key is now dropped after 400, 409 and 413. Any other refusal that follows
an attempt whose fate is unknown now says that the input may still take effect. The case `keys` of the same test shows both, with scripted answers.
