# Restarts from a perimeter froze a slow fire

**How it showed.** Twelve hourly runs, each lit from the last one's perimeter, end with 37 cells for 201. Found by a model that tested the forecasts.

**The cause.** A perimeter holds whole cells. The way that the front had made towards the next ones is lost, and so are the embers in flight.

**What failed.** Starting the rim's steps from the perimeter's line, half a cell out. These are cells of 30 m after hourly restarts, in a wind of 5 m/s:

| | unbroken | from the centres | from the line |
| --- | --- | --- | --- |
| timber litter, 12 h | 201 | 37 | 114 |
| timber and shrub, 6 h | 1,189 | 946 | 1,286 |
| grass, 3 h | 4,914 | 4,786 | 5,066 |

That only rounds each run's advance to the nearest cell. A front that makes less than half a cell still stands, and one that makes a little more goes twice too fast. It was not kept.

**The fix.** No rule can tell two fires apart that have the same cells, so the file says more. Each feature of `perimeter.geojson` has `rim_ages`: how long ago each cell of
its rim caught. The new run spreads each such cell's fire for that long, and starts a path to every cell within four from where that ends. It does not know the past weather,
so it uses the present, but stops short of the first cell that the perimeter shows unburnt. A cell may stay at the rim for many runs, so an export adds the ages that its run was given.
A perimeter that runs between the cells would need no ages, but changes every exported outline and area. It was not built.

| cells after hourly restarts | unbroken | with ages |
| --- | --- | --- |
| timber litter, 12 h | 201 | 191 |
| timber and shrub, 6 h | 1,189 | 1,170 |
| grass, 3 h | 4,914 | 4,909 |
| timber litter, 12 h, with another wind and moisture every hour | 159 | 147 |
| timber and shrub, likewise | 2,917 | 2,889 |
| chaparral with embers, 4 h | 52,410 | 50,033 |
| Tubbs without embers, 8 h | 1,863 | 1,781 |
| Tubbs, 8 h | 46,676 | 43,911 |

Embers in flight are still lost, and the rim throws new ones. [Hourly perimeters got ages later](bug-hourly-perimeters-have-no-ages.md). [A shapefile cuts them short](bug-shapefiles-freeze-a-slow-fire.md), and much finer cells make no use of them.

**The tests.** `test_a_fire_goes_on_from_its_hourly_perimeters` and `test_a_fire_goes_on_alike_at_every_tick`.

**Cost.** Running and exporting Tubbs took 3.7 to 5.1 s of processor time on a busy machine, against 3.4 to 4.0 before.
