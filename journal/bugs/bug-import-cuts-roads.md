# The import cut holes in roads and rivers

**How it showed.** With a fuel map in degrees or feet, all the land beyond a road of one plot burnt, with embers off. Found by the review of b246a04.

**Cause.** Nearest neighbour onto a turned grid of about the same size skips plots.

**Fix.** The new grid's plots are half as wide as the narrowest of the fuel's, so none is skipped and narrow gaps stay open.
Where two plots that do not burn touch only at a corner, a line is drawn between them. Thickening the roads on the old grid
would have closed real gaps.

**Test.** `tests/cluster/test_awkward_rasters.py` burns up to four kinds of road in two coordinate systems, with and without
a gap of one plot.

**Cost.** Such a landscape has at least four times as many plots, and as many more cells unless `cell_m` is set. Its cells'
numbers and its digests change, and a `cell_m` above the new plots' side is refused. The test of other coordinate systems now
uses cells of 6 m on the sinusoidal grid for that reason. Landscapes in true metres are as they were. Importing Santa Ana in
degrees took 42 s and 1 GB, where it had taken 4 s and 250 MB.
