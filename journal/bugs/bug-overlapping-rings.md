# Overlapping rings left their overlap unburnt

Found by a model that tested users' files. Two rings of cells in one observation took 2,400 cells, and 2,800 as a
MultiPolygon. An observation with a feature of no geometry was refused, though RFC 7946 allows one.

**Cause.** A cell within two rings counts as a hole's, and rings of cells do not say which are holes.

**Fix.** Rings of cells that neither nest nor lie apart are refused. They are compared at the centres of cells, since
rings that only touch are sound. A feature with no geometry adds nothing.

**Test.** `test_rings_of_cells_may_nest_and_touch_but_not_overlap` and the one before it.
