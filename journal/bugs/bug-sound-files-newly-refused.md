# Sound files newly refused

**Found by** a model that tested the wildfire's readers. A sound file is refused: a zip with ISO metadata, a wind whose `standard_name` is `unknown`, a station with a column such as `PET_mm`, or a dated ignition after another country's change of the clocks.

**Cause.** `holds_shapes` takes any XML that names GML for a layer. Any unlisted standard name counts as another quantity. `kDepth` in `rain.cpp` matches most headings that end in a depth. With no `time_zone`, `calendar.cpp` heeds every country's changes. 1e806276 read all four.

**Fix.** A shapefile's own XML is no layer. `test_no_shapes_in_a_zip_are_passed_over` has one.

`unknown` is no label, and potential evaporation is no rain. `tests/cluster/test_producers.py` has both.

**Open.** The dated ignition is ambiguous without a zone.
