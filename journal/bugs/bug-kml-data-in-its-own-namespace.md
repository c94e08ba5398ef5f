# KML data in its own namespace

**Found by** a model that tested the wildfire's readers. A KML ignition with a time is lit at the start.

**Cause.** `placemarks_in` reads only two of the three forms of `ExtendedData`.

**What failed.** Taking every element of `ExtendedData` whose tag has a prefix changed nothing, since the parser has removed the prefixes by then.

**Fix.** Every leaf of `ExtendedData` is a property. `test_data_in_a_kmls_own_namespace_is_read` has one.
