# A power cut after an export left a raster that showed no smoke

**How it showed.** An export reported success. After a power cut 8 s later, `pm25.tif` opened without an error and was empty. One failed write had the same effect, with no
power cut. Found by a tester of the clients.

**Cause.** A loop's variable kept the last raster open until after it had been synced, and GDAL writes a file's index when it closes it. It also reports no error from that write.
A block that is not in the index reads as empty. [The earlier fix](bug-export-on-a-full-disk.md) had missed both.

**Fix.** Every raster is closed, synced, and read back against checksums of its blocks, before any file is moved. The folder is synced afterwards.

**Test.** `test_a_raster_is_whole_and_synced_before_it_replaces_another`, which also fails each write in turn.

**Cost.** An export reads its rasters once more, after it has let the run go on.
