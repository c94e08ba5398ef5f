# A changed raster was taken for an old run's own

**Found by** a model that tested the operator's tools.

**How it showed.** A run of 1e806276 took a scenario with another fuel raster, and burnt on the old one.

**Cause.** [The earlier fix](bug-new-importer-refuses-the-run.md) took files that were older than the run's copy for unchanged. A snapshot or a copied folder is newer than an edit, and another folder's files may be old.

**A failed attempt.** The files' times were believed only in a forced upgrade. But every old wildfire needs one, so the same edits passed.

**Fix.** Old copies hold no hash of their sources, but the cache of imports does: each entry ties its output to the inode, size and times of every file that was read, a mosaic's rasters included.
A different import stands for the run's data only if such an entry ties that data to the files as they are now. The run then keeps the new result's hash, so any later change is refused.

**Cost.** Without that entry, a run whose files now import differently goes on only from its `scenario-copy`, and so with the `ticks` that it has.

**Test.** `test_a_run_keeps_what_another_importer_made_unless_its_files_have_changed`.
