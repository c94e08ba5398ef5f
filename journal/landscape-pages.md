# Landscapes are imported once, and fetched in pages

## The problem

One's own landscape must simply load, which takes GDAL. Workers must run where nothing is installed, share no file system, and
hold only what they need. And the model may use nothing but the public API.

## Options

We built only the last of each, so there are no figures to compare.

**Reading rasters.** Linking GDAL brings a hundred libraries, and its headers conflict with our Boost. A reader of our own would
fail on just the odd files that matter. An import command that users run first is a step to forget, and lets the rasters and
the run drift apart. So the model carries a Python program as text, and the runtime runs it when the scenario is read, and caches
its output. The runtime knows nothing of rasters: it gets numbered pages.

**Getting pages to workers.**
1. Copy everything with the scenario, as for small files. Santa Ana's 625 pages are 15 MB before compression, but a state's
   would be gigabytes, for every worker.
2. Keep the ground in the tiles. At 1 m that repeats each plot 900 times, in every move and checkpoint.
3. Keep pages in the stores. They would gain repair, which data that can be imported again does not need, and nothing could be
   stepped until an upload had finished.
4. Let every coordinator, leading or not, serve them from a mapped file. The index has each page's hash and is in the run's
   fingerprint, so a worker can trust any source. It fetches the pages of its blocks and of the blocks around them, within a
   sixteenth of its memory, and waits before a block only if one is still missing.

Workers of `up` fetch their pages too, though the file is beside them, so that every local run tests that path.

## What we learnt from the data

- Santa Ana's slopes are in degrees and Worcester's in percent, and a GeoTIFF does not say which. Slopes worked out from the
  elevations tell them apart, so the user is asked only when there are none.
- Neither landscape's aspects are from its grid's north, as we had assumed. Against aspects worked out from the elevations,
  Worcester's are 14.1 degrees off, which is where true north lies there. Santa Ana's are 13.0 off, though its grid is only 0.3 from
  true north: that is the north of LANDFIRE's Albers grid, from which they must have been warped. So no convention would do, and the
  import measures the turn. The tests against FlamMap had passed all along, since without wind a head's speed has no direction.
- Roads and rivers are often plots that touch only at their corners, so a path may not pass between two such.
- With cells of 12 or 20 m, some centres lie exactly on the edge of a plot. A path could then end on ground that it never crossed,
  and light water; we found that by reading. The test for it then showed fire slipping through such a river's corners.
  Positions are now nudged by a millionth of a plot.

## When the cache is stale or damaged

The cache was first keyed on the sizes and modification times of the files that the scenario names. When the raster under a `.vrt` went
from grass to chaparral, it still burnt 271 cells where a fresh import burns 3,140. We could have traced the importer's system calls,
which containers often forbid, or hashed the contents, which reads a whole national mosaic at each start. Instead an import lists
the files that it read, as a compiler does. GDAL names one level of a mosaic, so the importer opens each file in turn. Files are
compared by inode and status change time too, because `cp -p` keeps the modification time. GDAL's and PROJ's own files are left out:
after their upgrade a new import might differ, and then no longer match the run that is being resumed.

Pages were checked only by the worker that used them, so a damaged cache was copied over a run's sound pages at a resume. Now every
page is checked before the cache is used and before anything is copied, and a sound copy is never rewritten.
