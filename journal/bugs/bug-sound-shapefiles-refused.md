# Sound shapefiles were refused

Found by a model that tested users' files. One in a zipped folder was "not Unicode", and one with a deleted record
"damaged".

**Cause.** GDAL looks only at the top of an archive, and counts deleted records.

**Fix.** The archive is searched, and deleted records are allowed for.

**Test.** `test_a_shapefile_may_be_in_a_zipped_folder_or_have_a_deleted_record`.
