# KML data in its own namespace

**Found by** a model that tested the wildfire's readers. A KML ignition with a time is lit at the start.

**Cause.** `placemarks_in` reads only two of the three forms of `ExtendedData`.

**Open.** No fix has been tried, and no test shows it.
