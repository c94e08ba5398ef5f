# A raster that was cut short was imported, or refused in words that meant nothing

**How it showed.** Half of an ENVI raster of fuel was missing. It was imported without a word, and the fire burnt 571 cells in place of 992. Half of an `.img` was refused with
"wildfire.Success)". Found by a tester of the clients.

**Cause.** GDAL reads zeros beyond the end of an ENVI file, and of a classic netCDF one, as a tester of the fix found. Its error for the `.img` has two lines, and only the last line of a refusal is shown.

**Fix.** Such a file must have room for its pixels, also under a mosaic. For netCDF that is only a lower bound: it misses a cut that is smaller than the file's header and other variables. A refusal is put on one line.

**Test.** `test_a_raster_that_was_cut_short_is_refused`. **Cost.** An ENVI file whose writer left its last zeros out is refused too.

**A sound raster was refused.** If an ENVI copy lay beside an `.asc`, GDAL opened its `.prj` with the copy's header, and that was "cut short". Found by a tester of the fix.
Sidecars are no longer measured. `test_a_sidecar_is_not_taken_for_an_envi_raster_that_was_cut_short` fails without that.
