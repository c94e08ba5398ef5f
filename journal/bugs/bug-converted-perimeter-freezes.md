# A converted perimeter froze a slow fire

Found by a model that tested the wildfire. Hourly restarts through GPKG, KML or CSV stayed at 137 cells, for 178.

**Cause.** The export and the map read fewer forms of time than the model, and so dropped the earlier rim's ages.

**Fix.** The rim's median arrival says when it was lit. That fails only if other fire had burnt most of the rim first, or most of it was erased and burnt again.

**Tests.** `test_a_rim_keeps_its_ages_however_its_time_is_written`, `test_a_download_keeps_the_ages_of_a_converted_perimeter`.
