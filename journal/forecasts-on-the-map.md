# Forecasts on the map

**Problem.** A forecast, a what-if and towns' odds needed a terminal and a GIS. On the map they must equal the command's, and leave the live ticks alone.

## Who computes

Only the last was built.

| option | why not |
| --- | --- |
| the browser, in WebAssembly | a second build of every model, and the landscape on each phone |
| the gateway's own threads | a forecast that runs out of memory would take the gateway with it, and could not be killed. `http` is below `data` |
| one long request, whose answer is the result | no state at all. But proxies end it after a minute, a reload loses it, and nobody else can see it |
| a folder that the user fills with the command | no button |
| **the gateway runs `tickgrid forecast` as a child** | chosen. The bytes are the command's, and a signal enforces each bound |

The gateway lists the command's files and hands them out. It maps them and removes their folder at once, so a gateway that is killed leaves at most the folder of the forecast in hand, which the next one removes.
Forecasts can be computed again, so they are not copied to other gateways.

**The page reads the GeoTIFFs itself,** in 35 lines with the browser's own inflate. They have one band of floats, and blank tiles are left out. geotiff.js would bring all of its decoders, and was not tried.

**Places must be GeoJSON.** GDAL chooses a driver by a file's contents, and some drivers open other files or addresses. So does a `crs` with a slash, which is refused.

## A what-if needs its own baseline

Two commands on a live run start from different ticks, and perhaps with different inputs. Giving both the same `--tick` leaves the second race, and may replay from an old checkpoint.
So `forecast --baseline` computes both from the one tick that it holds.

There is no mode in which the tools only pretend. Somebody who forgot that it was on would think that the run had their input. The question before each input has a third answer in its place.

**Wrong guesses.** The key began as a card on the map, where on a phone it covered the fire. A town's card gave the odds of its own cell, which is often a street: "not reached", beside 70% in the table.

## A byte-order mark in `places.csv`

Excel needs one to read UTF-8, by its maker's account; it was not tried. pandas and GDAL skip it. Python's `csv`, as usually opened, and `cut` take it for part of the first heading. `merge` does not read the table.
So it is written only if a name is not ASCII. The price is that a script which forgets `utf-8-sig` fails only on such a name, with a `KeyError`.
