# `reduce=max` gave a value that no cell had

**How it showed.** A patch whose floats were all NaN or all -infinity came back as -3.4028235e+38. Found by the review of b246a04.

**The cause.** Each maximum started from the lowest finite value.

**The fix.** It starts from NaN, which counts as less than every other value. Such a patch is now NaN or -infinity, and so null in JSON.

**The test.** `tests/unit/grid/maxima_test.cpp`.

**The cost.** One more comparison for each float that is read. It was not measured.

**Two zeros.** A patch whose greatest values were 0 and -0 had the sign of whichever tile or owner came last. The positive one now wins between
tiles, and within a tile the order is fixed. `Maxima.OfZerosDoNotDependOnWhichPartCameFirst` shows it.
