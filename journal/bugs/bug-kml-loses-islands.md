# A KML lost its unburnt islands

Found by a model that tested users' files. With several holes in one `innerBoundaryIs`, 7,700 cells burnt for 6,100.
Hidden placemarks were lit, and links and radii in descriptions were dropped.

**Cause.** GDAL keeps one ring of a boundary, and one geometry of a placemark.

**Fix.** Each ring gets a boundary of its own before GDAL reads it. The other three are refused.

**Test.** `test_a_kml_keeps_every_hole_of_one_boundary`,
`test_a_kmls_links_hidden_placemarks_and_tables_are_not_ignored`.
