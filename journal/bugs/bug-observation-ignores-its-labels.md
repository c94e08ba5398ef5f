# An observation's datum and time were ignored

Found by a model that tested users' files. A perimeter in NAD27 landed 80 m off. One that was two days old erased the
fire beyond it.

**Cause.** Only the coordinates were read.

**Fix.** A `crs` that is not within two metres of WGS 84 is refused, and so is a `time` that cannot be read, or is over
15 minutes from the input's tick. Every real perimeter is somewhat old, so there must be such a limit. A gateway
condenses a large one before it has a tick, so the condensed input keeps its earliest and latest time, as `seen_s`.

**Test.** `test_an_observation_of_another_datum_or_day_is_refused` and the two after it.
