# Another scenario's import vouched for a changed raster

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** A branch whose scenario lay beside another fuel raster was computed on the old landscape.

**Cause.** Any unchanged entry in the cache counted, even one that named the old raster by its absolute path.

**A partial fix.** The entry had to list every file that the scenario names. A folder, or a name that only GDAL can resolve, was not compared.

**Fix.** The entry must cover every file that the new import has read, by the importer's own list.

**Test.** `test_a_run_keeps_what_another_importer_made_unless_its_files_have_changed`.
