# The map as a forecaster's view

**Problem.** Tried as a forecaster would, the map showed ticks, cells and epochs, but no area, weather or earlier time. One click lit a fire
for good, the legend hid a phone's whole screen, and nothing could be kept or sent to a colleague.

**Earlier times.** Workers keep no past ticks.

| option | cost of a move of the slider | why not |
| --- | --- | --- |
| replay from a checkpoint, as `export --tick` does | seconds to minutes of a core, on a gateway | a reader could starve the run; needs `--keep-every` |
| keep frames in the browser | nothing | only what this tab saw, at the zoom that it saw it |
| **mask the latest frame by `arrival_s`** | one repaint, and one tick record for the area | chosen. It has no smoke, and the page says so |

The first two were not built. The area comes from the tick's own record, so it is exact at any zoom. A patch holds its latest arrival,
so a distant view of an earlier time is up to one patch too small.

**The perimeter is traced in the browser,** with d3-contour, since a gateway has no GDAL. On the test's fire its area, time and `cut_off` equal the
export's, and the shapes differ by under 5% of the area, in cut corners. Five fires in the Santa Ana Mountains took 0.5 s. Wrong guess: tracing the maxima of 2 x 2 cells
would do for a large fire. It gave 1,657 ha for 1,705, and sampling gives 1,699. GeoTIFFs are left to `tickgrid export`: a browser's writer cannot encode a CRS that is given as WKT.

**The question before an input** opens while the pointer is still busy. So it ignores the second click of a double click, a held key, and the click
that ends a tap.

**Not done.** The weather shown is the wind alone. `Description` has no fuel moisture.

**A query that changed gateways kept its old `min_tick`.** The failover test failed in 3 of 6 runs on a busy machine. The search for the fire began beside the first frame, with
`min_tick=0`, and waited a tick for its turn, so the gateway was killed under it. Each attempt now carries the latest tick, and the search waits for the first frame. The test is unchanged.

## The page in detail

This is the manual's text at 06e14771.

The page is built into the program, and talks only to the cluster's gateways. Once loaded, it outlives the one that served it. Each frame is of one tick,
and so are the figures above it. Those that it cannot refresh are marked "last known". Dates are in your browser's time zone, unless the scenario's have none.
A model with a `describe()` brings its own terrain, colours and tools; any other is shown field by field.

| to | do |
| --- | --- |
| read a place | Click it, or press Enter for the middle of the map. |
| see an earlier time | Drag the slider, or press *Replay*. Area and wind are that tick's. The fire is drawn from its arrival times, with the edge that spreads later as flaming, and without smoke. |
| share the view | Send the page's address, which holds the place, the time and the layers. |
| keep it | *Download* gives a picture, the input log, and the perimeter at the time shown. That cuts the corners of cells, and samples them (`resolution_m`) if the box around the fire holds over 2 million. [`tickgrid export`](../docs/wildfire.md#what-comes-out) is exact. |
| light a fire, cut a break or set the wind | Each asks first. The page sends your inputs in order, and repeats each until it is confirmed or refused, so keep it open while it says so. It tells you if an ignition lit nothing. |
| see workers and moves, pause, or change your token | Press *Cluster*. A shard that lacks a replica is labelled *unprotected*, and its worker's bar is dashed. Clicking a bar drains that worker. |

If the model has a place on the Earth, QGIS can show it: add an XYZ connection to `http://127.0.0.1:8700/v1/tiles/all/{z}/{x}/{y}.png`, or put a layer's field in
place of `all`. Each tile is of one tick, but two tiles may be of different ticks unless the run is at rest.
QGIS 3.22 was tried by hand: it drew the tiles, in UTM, under the exported perimeter of the same tick.

The page's source is in `web/`, and is bundled by the build. `tests/cluster/test_map.py` uses it in Chromium.
