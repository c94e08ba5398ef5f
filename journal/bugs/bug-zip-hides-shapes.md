# A zip's shapes were passed over

Found by a model that tested users' files. A GeoJSON named `.json` beside a shapefile lit nothing, in silence. So did a
KML or a FlatGeobuf.

**Cause.** Only four endings of a name counted as layers.

**Fix.** Any member that GDAL identifies as one of the usual vector formats counts, and so does a table with WKT. A zip
with several is refused with their names. Metadata and tables of attributes are still let be.

**Test.** `test_no_shapes_in_a_zip_are_passed_over`.
