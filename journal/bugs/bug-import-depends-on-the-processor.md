# An import could differ between processors

**Found by** a developer, who noted it with [another fix](bug-import-misreads-heights.md).

**How it showed.** Projecting 100,000 points from UTM to Albers gives other last bits with fused multiplication than without. A plot on a pixel's edge can then take another pixel. We never saw that in a whole import.

**Cause.** glibc chooses its sines, logarithms and arc tangents by the processor. OpenBLAS and numpy choose their code likewise.

**Fix.** Every importer's Python runs with glibc and OpenBLAS held to the code for the plainest x86-64. The wildfire's importer no longer uses numpy's sines.
Other releases of those libraries, or of GDAL and PROJ, may still compute otherwise. A run keeps its import, so that changes no run.

**Cost.** Those projections took 73, 74 and 77 ms, against 74, 53 and 78.

**Test.** `Python.ComputesAlikeWithAndWithoutFusedMultiplication`.
