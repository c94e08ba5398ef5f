# An ignition with no geometry was dropped without a word

**How it showed.** A GeoJSON feature whose geometry was null, or had no parts, lit nothing, and nothing said so. `ogr2ogr` writes such features for rows without coordinates. Found by a tester of the clients, in reading the code.

**Cause.** The import turned it into no shapes, and went on.

**Fix.** It warns, with how many there are and which is the first. It does not refuse the file, since GeoJSON allows them.

**Test.** `test_a_feature_without_a_geometry_is_warned_of`.

**Cost.** None.
