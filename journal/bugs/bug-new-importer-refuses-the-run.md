# A new importer took a run for another scenario

Found by a model that tested the operator's tools. The same `up` refused an older wildfire whose fuel had a margin of
nodata.

**Cause.** A resume imported the files again and compared the results, which differ between importers.

**Fix.** A copy of a scenario names its importer. If that is another, and the files that the scenario names have not
changed since the copy was made, the run keeps its data. Old copies have no hashes of their sources, so this goes by the
files' times of change. It does not see the rasters under a mosaic, and does not cover an upgrade of GDAL alone.

**Test.** `test_a_run_keeps_what_another_importer_made_unless_its_files_have_changed`.
