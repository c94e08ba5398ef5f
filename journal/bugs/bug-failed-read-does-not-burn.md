# A read that failed was imported as ground that does not burn

**How it showed.** One read of an `.img`, an ENVI file or a GeoPackage failed, as on a network share. The import succeeded, the fire burnt 2,158 cells in place of 3,715,
and the cache gave the same fire once the fault had gone. So did an `.img` whose `.ige` had been cut short. Found by a tester of the clients.

**Cause.** Those drivers of GDAL give an empty block for a read that fails, and report nothing. [The earlier fix](bug-raster-cut-short.md) measured only two formats.

**Fix.** The landscape is read twice, from separate openings, and must come out the same. That catches a passing fault in any format. For one that lasts, the importer
then reads each source file to its end by itself. An `.ige` must have room for its pixels.
At first that refused a sound `.img` whose `.ige` holds only overviews, as a tester of the fix found. The header of the `.ige` tells the two apart.

**Tests.** `test_a_read_that_fails_is_not_taken_for_ground_that_does_not_burn`, `test_an_erdas_raster_whose_file_of_pixels_was_cut_short_is_refused`
and `test_an_erdas_raster_may_keep_only_its_overviews_in_a_file_of_pixels`.

**Huge files.** At first only 2 GiB of files were read to their ends, since a landscape may need little of a national raster, and a lasting fault in the rest went unnoticed.
Now that limit spares only overviews, and formats whose failed reads GDAL was seen to report: GeoTIFF, which LANDFIRE's national rasters are, and `.bil`. A huge `.img`, ENVI file or GeoPackage
is read to its end once, and then the import is cached. Reading only the bytes that GDAL read would need a hook that its Python bindings lack. `test_a_bad_sector_in_a_huge_raster_is_noticed` has both sorts.

**Cost.** An import does its reading twice. Importing the Santa Ana landscape and computing one tick took 2.7 s of processor time against 1.9 s, the medians of three runs on a busy machine.
A cached one costs nothing more.
