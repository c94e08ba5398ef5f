# KML data in its own namespace

**Found by** a model that tested the wildfire's readers. A KML ignition with a time is lit at the start.

**Cause.** `placemarks_in` reads only two of the three forms of `ExtendedData`.

**Open.** Taking every element of `ExtendedData` whose tag has a prefix changed nothing. No test shows it.
