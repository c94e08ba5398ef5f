# An export onto a full disk replaced a sound perimeter with a part of one

**How it showed.** The disk filled while `perimeter.geojson` was written. The stump was moved over the last export's file, and the command reported success. Found by a tester of the clients.

**Cause.** GDAL's GeoJSON driver ignores a write that fails. Nor was any file synced before it was moved.

**Fix.** The driver writes to memory, and we write the file. Every file is synced before any is moved.

**Test.** `test_a_perimeter_that_cannot_be_written_whole_replaces_nothing`. **Cost.** An export waits for its disk, and holds the perimeter's text in memory.
