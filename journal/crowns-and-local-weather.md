# Crown fire, and weather that varies over the land

**The problem.** Three quarters of Tubbs's burnt forest passed the threshold for crowning, and the model had no crown fire, and one wind for the whole landscape.
Old runs had to keep their pages, and a fire without the new layers its speed.

## Crowns

A plot's ellipse is the surface's or the active crown fire's, by its head. FARSITE decides that for each direction, but an outline that is no ellipse cannot be tacked in.
So the back of an active fire is somewhat too quick. A cell's fire type and intensity do go by its own piece of the front.

Finney's paper lets the crowns carry a fire from the speed 3 / density. That gave FlamMap's fire type in all of Worcester, but four passive cells were 74% too slow. FlamMap's source
begins at nine tenths of the way to that speed, and still calls such a fire passive. With that, all 222,371 cells are within 1%.

Pages have 6 bytes a plot, or 8 if any plot has crowns. So an import without them is the same to the byte, and keeps a run's identity.

## Weather rasters

| option | verdict |
| --- | --- |
| in the import's facts, which every process holds | Camp's would be 800 MB |
| a value for each plot, in the ground's pages | as large, and a page has 64 KiB |
| **zones of 2 to 64 plots, in pages of their own** | 52 MB for Camp. A worker holds every band of the pages near it, since `pages()` is not told the tick |

An ellipse is kept by its ground, period and zone. The zone took the place of the head's speed, so it still fills one cache line. The top speed goes by each band's strongest wind and driest fuel.
Smoke drifts with the mean wind, since its grid moves as one.

## Stations

FARSITE conditions its fuel with Nelson's model, which needs the sun on each slope. We have the fire danger system's equilibria with time lags, in the shade. **It has not been compared with FARSITE's moistures.**
A table of points with columns `lon` and `lat` was tried as ignitions, and taken out: GDAL lit a row of totals, and dropped a point with a typeset minus.

## Spread rate and fire type

A saved tile counts its blank bytes from the end of its cells, so one more plane would have changed the meaning of every old checkpoint. In the memo the values would be copied and hashed in every step.
But a burnt tile already paid for the plane of `pm25`, which is painted from the memo. That plane now holds 16 bits of speed and type, and two computed fields unpack them.

## What it costs

Instructions of `reference` under valgrind, before and after. Processor times on the busy machine varied by 10% from run to run, which hides the first two.

| | before | after | |
| --- | --- | --- | --- |
| `ordinary-bare-300s`, which has none of it | 17.9 billion | 18.3 | 1.02 times, for the same cells |
| Santa Ana at 1 m for 150 ticks, without embers | 14.4 billion | 14.5 | 1.00 |
| Camp without smoke, for each burnt cell: before with no embers, and after with embers, crowns and rasters | 138,000 | 172,000 | 1.25, or 1.35 in processor time. The fire is seven times as large |

A halo no longer works out flames or throws embers, which pays for some of the rest. With crowns and the default embers, `ordinary` takes 35 µs for each burnt cell, and 42 without.
Santa Ana whole took 78 and 85 s, beside 85 and 87 s for the build that takes 121 s on the guide's machine. So its target of 97 s there is still missed, and the shared walk along a trail is not built.
Twenty random fires with crowns, weather rasters, embers and every kind of input had the same arrivals, flames, speeds and types at ticks of 3 and 30 s, and passed `tickgrid check`.
