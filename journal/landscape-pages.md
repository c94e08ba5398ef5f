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

## A thousand readers

Each worker fetched from one of two coordinators, and while a fire is small all want the same pages. Above 128 workers, each page now has a tree of its own (`page_mirror.hpp`).
Workers are ranked by a hash of the page and their id, and fall into branches of about 32. A reader asks the best of its branch, which asks the best of all, which asks a coordinator.
The request carries its way, so a mirror needs no roster. After 100 ms the reader asks a coordinator itself.

When 1,000 workers want the same 40 pages (`ManyReaders`, in which messages take no time), a coordinator sends at most 120 in place of 40,000, and no worker sends 400. It was not timed on real machines.
A page that only one worker wants still comes from a coordinator, and takes three round trips in place of one.

We did not build one mirror for each page, which would put all 1,000 readers on a one-core worker, nor reading a local copy of the file, which may be on a shared file system.
Two ways to retry failed with a twentieth of the workers dead. Filling the retry up with fresh pages sent 40% of all pages directly. Sending those fresh pages through mirrors made the retry itself time out, and the timeout double.
