# A user's own `.vrt` was imported from the overviews of its sources

**How it showed.** Aspects of 350 and 10 degrees at 10 m, under a `.vrt` of 30 m, were imported as anything between, once their GeoTIFF had overviews.
So it was with `gdalbuildvrt`, `gdal_translate` and `gdalwarp`, and with one `.vrt` inside another. Found by a second reader.

**Cause.** [The importer asks for no overview](bug-import-reads-overviews.md), but a `.vrt` that shrinks a source chooses one itself, and `gdalwarp` writes its choice into the file.

**Fix.** The importer follows each `.vrt` down to its rasters, and refuses it if one is opened at an overview, or is shrunk enough for an overview that it has.
The refusal says how to make a `.vrt` that reads the pixels. The importer does not rewrite the file, since a warped one describes the overview's grid and not the raster's.

The first fix missed the sources of a `.vrt` that was named through a symbolic link, and one with a name such as `T12:00.tif`. Found by a tester of the fix.
The second missed those of one that was named as `vrt://data/coarse.vrt`. Found by another tester of the fix. The third missed `VRT://` in capitals, as a second reader found.

**Tests.** `test_a_vrt_is_not_read_from_the_overviews_of_its_sources` and `test_the_sources_of_a_vrt_are_looked_for_where_gdal_finds_them`.

**Cost.** Such a `.vrt` is refused even if its overviews would have done no harm.
