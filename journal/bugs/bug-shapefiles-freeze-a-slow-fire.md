# A slow fire stood still in runs that were lit from shapefiles

Found by a model that tested [the fix for restarts](bug-restarts-freeze-a-slow-fire.md). A shapefile keeps 254 letters of a text, so `rim_ages` was lost, with only a note.

**Cause.** Without the ages, each run starts from the cells' centres. A front that makes less than a cell in a run never moves.

**Fix.** The ages do not fit, but one number does: `fire_age_s`, the time since the first run was lit. A rim cell whose own age is lost gets the fire's age modulo the time of its
quickest step outwards. On a steady line that is exact. Otherwise the front may start up to a cell ahead or behind. These are cells of 30 m:

| | unbroken | with `rim_ages` | with nothing | with `fire_age_s` |
| --- | --- | --- | --- | --- |
| timber litter, 12 runs of an hour | 201 | 191 | 37 | 191 |
| the same with no wind | 69 | 69 | 37 | 69 |
| broadleaf litter in 8 m/s, 12 of 30 minutes | 747 | 721 | 373 | 794 |
| timber and shrub, 6 of an hour | 1,189 | 1,170 | 946 | 1,259 |
| timber and shrub, 12 of 10 minutes | 226 | 214 | 37 | 223 |
| grass, 3 of an hour | 4,914 | 4,909 | 4,786 | 4,974 |

**Not built.** A shapefile keeps each corner's height, which could hold an age, but other programs would take it for a height. Ages spread over many properties run out at some 4,000 cells.

**Tests.** `test_a_slow_fire_goes_on_from_shapefiles`, `test_a_fire_goes_on_alike_at_every_tick`.
