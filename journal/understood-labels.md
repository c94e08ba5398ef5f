# Labels are understood or refused

**Problem.** The readers searched labels for signs of danger, and each new spelling got through. HRRR's `WIND` is the hour's greatest speed, which only its product template says:
it burnt 868 cells for 338. Canada's directions are in tens of degrees, and the refusal's advice led to 260 cells for 607.

**Rasters.** `import_labels.py` lists the codes, words, statistics and units that are understood. A label with any other word is refused, with the `ignore_labels` that vouches for it.
A file's own name is still only searched for known words, since it is its owner's to choose.

Refusing HRRR's maximum left no way to use HRRR, which like ERA5 has its wind only as components. So `wind` names a producer's files as they are. The test turns its components by
NCEP's own formula, and the import turns them back by the projection.

**Tables.** `headings.cpp` lists the usual headings, and each producer's under a heading that marks its files. A producer's count only for a quantity that has no usual one, so no
file that a run has accepted changes its meaning. Refusing every unknown column was rejected: real files have dozens, such as flags, gusts and visibility. So columns that may be rain,
a height or a valid time are still looked for by their names.

**Not achieved.** The readers did not end smaller. They read components, more producers and knots, and every older form must still be read for the runs that have accepted it.
The samples were written by a model from the producers' published headings. No real GRIB of HRRR, NDFD or ERA5 was at hand.
