# The import misread elevations and slopes

**How it showed.** One hillside of 20 degrees gave other fires in US survey feet, with a scale, and on a coarser grid. Smooth
elevations could make slopes in degrees pass for percent. Aspects differed between processors. Found by the review of b246a04.

**Cause.** An unknown unit counted as none, scale and offset were ignored, and heights were taken by nearest neighbour. The
slope's unit was judged by means alone. numpy's arc tangents depend on the instruction set.

**Fix.** A stated unit is understood or refused, and scale and offset are applied to every layer. Heights on another grid are
interpolated, and differenced across a pixel of their own. The slope's unit must fit plot by plot, and agree with the file's
name. Arc tangents come from a series, and projected positions are rounded.

**Test.** `tests/cluster/test_awkward_rasters.py`.

**Cost.** Digests change where any of this applies. Some slope files now need `slope_unit`. Elevations that are smoothed by
the same factor everywhere cannot be told from steeper slopes in percent, so [that is now refused](bug-import-guesses-slope-unit.md). A projection's last bits
had [another cause](bug-import-depends-on-the-processor.md).

**Three more cases.** GDAL gives the unit of a vertical coordinate system to every band, so LANDFIRE's trees of 15 m became trees of
150 m or 46 m in such a stack. A scale of 0.1 on the trees' heights was applied on top of "metres x 10", so 70 m became 7. Both are now
refused until `canopy_height_unit` is set. And any value from 32,767 up counted as nodata, so land above 3,277 m in decimetres, or 328 m in
centimetres, was taken as level or refused. For those units the limits are now in metres. The tests are in the same file.
