# An observed perimeter lay beside its place

**How it showed.** On 400 km, a held fire jumped its firebreak. Found by a model that tested the forecasts.

**The cause.** The mesh of longitudes was read as bilinear.

**The fix.** It is read with cubics, and stretched if the cells overhang the plots. The map reads it so too.

**The test.** `test_a_perimeter_comes_back_to_its_own_cells_on_a_wide_landscape`.
