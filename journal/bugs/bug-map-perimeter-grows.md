# The map's perimeter lit unburnt cells

Found by a model that tested the wildfire. A download of 137 cells lit 149.

**Cause.** Contours cut each corner, and so passed near the centres of unburnt cells.

**Fix.** The corners are put back.

**Tests.** `test_the_figures_and_downloads_of_any_time_agree_with_the_exports`.
