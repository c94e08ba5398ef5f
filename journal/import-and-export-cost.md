# What an import and an export cost

Each is the Python program alone, old and new in turn, three times. The import has Santa Ana's eight layers, cut or tiled. The export writes `ordinary` with no smoke:
its first 3 hours, its 48, and nine such fires. The host had four times more work than cores, so the wall times say little.

| | processor seconds, before | after | wall seconds, before | after |
| --- | --- | --- | --- | --- |
| import, 40,000 plots | 0.34 to 0.46 | 0.31 to 0.50 | 0.4 to 0.8 | 0.3 to 0.7 |
| 2.6 million | 3.2 to 4.2 | 1.5 to 1.7 | 3.9 to 4.2 | 1.5 to 2.6 |
| 26 million | 38 to 49 | 18 to 20 | 44 to 134 | 22 to 51 |
| export, 3 hours | 0.23 to 0.36 | 0.23 to 0.36 | 0.3 to 0.7 | 0.3 to 0.6 |
| 48 hours | 1.9 to 2.3 | 1.5 to 1.6 | 1.6 to 3.4 | 0.9 to 2.2 |
| nine fires | 18 to 19 | 11 to 12 | 17 to 45 | 7 to 26 |

The small ones are Python's and GDAL's start.

**The import** spent a quarter of its time warping layers on to the grid that they had. It also did all its arithmetic twice, where [only the reading](bugs/bug-failed-read-does-not-burn.md) needs repeating, which was another quarter.
Arc tangents, a tenth, now go eight rows at a time. Those shares are from a profile: the three changes were not timed apart. The records have the same bytes.
What is left is numpy's passes over whole layers, which also take 2.4 GB for the largest.

**The export** spent 85% of its main thread in GDAL's GeoJSON driver. The text is now written directly, and GDAL still projects the shapes and cuts them at the antimeridian.
The two smaller exports were compared, and have the same coordinates. Tracing each hour's outline anew is left, and runs on all cores.

The importer is one argument of Python's command line, which may have 128 KiB, and it has 110.
