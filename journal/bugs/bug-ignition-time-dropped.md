# Two kinds of ignition lost their time

Found by a model that tested users' files. Each burnt 779 cells for 199.

**Causes.** A KML's description was searched for a radius, but not for `time_s`. A zipped GeoJSON went through GDAL, which drops a time beside the features.

**Fix.** The first is refused. The second is read as if it were not zipped.

**Test.** `test_a_time_is_not_lost_in_an_archive_or_a_description`.
