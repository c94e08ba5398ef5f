# The import misread elevations and slopes

**How it showed.** One hillside of 20 degrees gave other fires in US survey feet, with a scale, and on a coarser grid. Smooth
elevations could make slopes in degrees pass for percent. Aspects differed between processors.

**Cause.** An unknown unit counted as none, scale and offset were ignored, and heights were taken by nearest neighbour. The
slope's unit was judged by means alone. numpy's arc tangents depend on the instruction set.

**Fix.** A stated unit is understood or refused, and scale and offset are applied to every layer. Heights on another grid are
interpolated, and differenced across a pixel of their own. The slope's unit must fit plot by plot, and agree with the file's
name. Arc tangents come from a series, and projected positions are rounded.

**Test.** `tests/cluster/test_awkward_rasters.py`.

**Cost.** Digests change where any of this applies. Some slope files now need `slope_unit`. Elevations that are smoothed by
the same factor everywhere still cannot be told from steeper slopes in percent. A projection's last bits still come from the
C library, so rounding makes a difference between processors rare there, not impossible.
