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

## Times

[The figures](../docs/performance.md#how-long-does-a-forecast-take) are d706d986's, from `fire.toml` of each fire, from tick 2,160 of Tubbs and 2,400 of Camp. The live run moved on between the rows, so the later ones had a larger fire.
Reading and drawing took 0.25 to 0.53 s, which includes up to 0.25 s until the page's address changes. The rest is the command's, so a single run pays for smoke that the map does not draw.
The live run's longest gap meanwhile was 103 ms for Tubbs and 107 for Camp, and 103 with no forecast. The machine had cores to spare. One whose workers need all of its cores was not timed.

## Undo

It is [an amendment](../docs/operating/amending.md) that names the input's own line, since a line's number changes when a live input overtakes a planned one.
The page then loads itself again, with the same view. Telling each of its caches what to forget would be one more way to show a wrong fire. An input that is on its way is first sent to the new run, under its key.

The list of inputs was at first read once. The test failed in 2 of 10 runs while the host's disk stalled for seconds, most likely on a 503. The list is now read until it comes, and the test begins with a 503.

## A byte-order mark in `places.csv`

Excel needs one to read UTF-8, by its maker's account; it was not tried. pandas and GDAL skip it. Python's `csv`, as usually opened, and `cut` take it for part of the first heading. `merge` does not read the table.
So it is written only if a name is not ASCII. The price is that a script which forgets `utf-8-sig` fails only on such a name, with a `KeyError`.
