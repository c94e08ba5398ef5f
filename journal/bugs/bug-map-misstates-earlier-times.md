# The map said what was not so

A forecaster's trial in Chromium found ten false statements. `tests/cluster/test_map_earlier.py` has nine of them, and each of its tests failed with d4218dbd. The tenth is the wind.

| it said | cause | now |
| --- | --- | --- |
| a green "running", 20 s late or without a store | only `state` was shown | "20 s late" and "degraded". A lack must last 5 s, since third copies follow each save |
| two fires of three, at an earlier time on a coarse map | `reduce=max` gives each patch's *last* arrival | `reduce=min` gives its first |
| an early perimeter at the resolution of the latest fire, and `cut_off: "unknown"` | the same: its box was that of the latest tick | the box of its own tick |
| "burn scar" on a cell that was drawn as flaming | the card and the picture had a rule each | one function, given the cell and those beside it |
| no smoke at an earlier time | unknown was stored as 0 | "not known" |
| the live fire, for a link to a tick that was not reached yet | the tick was dropped | it stays in the address, with a note, until the run gets there |
| the latest figures above an earlier picture, with the gateway down | the old record was drawn until a new one came | for 1.5 s at most |
| nothing of a branch, and no area before it | `origin` was not read | it is named, and the area is counted from the arrivals |
| "nothing caught fire", for one of two ignitions | they were known by their tick | by their place too |

A branch also applied its snapshot's later inputs in silence, though `--inputs` lacked them. It now says so. Dropping one needs an amended run.

## The first arrival of a patch

| option | why not |
| --- | --- |
| A second query with `reduce=sample` | A young fire lies between the samples |
| Full resolution for earlier times | A landscape has up to 2 billion cells |
| A field that counts down, whose maximum is the first arrival | It would cost every cell four bytes, and change every digest |
| **`reduce=min`, which passes over zeros** | It shares all code with `max` but the comparison, and costs the map one more query while it shows an earlier time |
