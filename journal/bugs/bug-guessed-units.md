# Four kinds of file gave a wrong fire in silence

[An analyst's trial](../analyst-on-the-days-news.md#left-open) left them open. The exceptions below have since been deleted, for [hours](bug-days-pass-for-hours.md) and for [rasters](bug-plausible-values-gave-units.md).

## Rain that is a running total

Only a total that never fell was refused. One that is reset kept the fuel soaked until each reset.

| option | verdict |
| --- | --- |
| look for falls at midnight | Gauges are reset at 7 or 9, or at midnight in another zone, and a forecast's buckets every 6 hours |
| refuse every plain `rain_mm` | Also refuses the dry files that are usual in a fire |
| take it only if no two wet lines adjoin, or a shower falls twice to zero within 6 hours and nothing stands still for 6 | Chosen. The last clause catches sums over the last 24 hours |

The mend is a heading, `rain_since_last_mm` or `rain_so_far_mm`, so nobody edits numbers. Synoptic's sum over the last hour was counted on every line, six times over in a file of ten minutes, and is now shared out.
A reset that is followed at once by more rain than the total had cannot be seen, and loses that total once.

Any fall of over 5% was at first a reset. So a logger's 0 for a gap rained the season's 104 mm again, and a flicker from 3.75 to 3.5 rained 3.5 mm: fires of 450 and 436 cells, for 493.
Now a total of over 1 mm is refused if one reading brings it back to within a quarter of what it was. Up to 25 mm, real rain may do that, so it must also have been dry, and be back within six hours.

## `hour` with fractions

0, 0.25, 0.5 are quarters of an hour, or a spreadsheet's 00:00, 06:00 and 12:00. **A wrong turn:** refusing every such column also refused the benchmarks' own files, which follow 897f3e2's manual.
The second try refused it only if, as days, it was whole hours that would change the weather within the run, or was round only as days. So six-hourly days passed for hours in a run of six hours or less.

Now the burden is reversed. Fractions are refused, in a run of any length and in a live forecast, unless:

| they are hours if | which must be so for |
| --- | --- |
| the dates beside them say so | |
| as days they would be no table of weather: under five minutes in all, or a day or more to a line | `0, 0.003` and `0, 0.5, 2`, from earlier reports of bugs |
| they pass 1, are whole minutes (or seconds apart), and end just as the run does | `bench/fires/valleys-weather.csv` |

**What cannot be told.** That file is 0, 0.25 ... 2.25, for a run of 2.5 hours. A spreadsheet's ten six-hourly lines, in a run of just 2.5 hours, are the same bytes, so no rule takes one and refuses the other.
A tick more or less, and it is refused. Nor can a line a day, 0, 1, 2, be told from a line an hour.

Raising a run's `ticks` does not reopen the question. The model tells that case by `Setup::warn`, which is empty while added ticks are vetted; a new member would have changed the models' interface.

## Heights with no unit

The import printed what it assumed, and went on. Feet made slopes 3.3 times too steep, and trees and crowns' bases a third as high. The first mend refused whatever could not be proved to be LANDFIRE's, and so also
files that follow 897f3e2's manual. The second kept the usual units unless there was a sign of feet: a CRS in feet, 3% of the fuel over 45 degrees, or hardly a tree of 15 m. Gentle land and forests of over
150 feet show no such sign. Nothing in the values can, since hills in feet are steeper hills in metres. So the signs are deleted, and a unit is asked for unless something shows it. That costs a user one line.

| layer | needs no unit if it has LANDFIRE's name, or if |
| --- | --- |
| elevation | the slope layer has at least 0.7 of its steepness; or it is level, or one plane within 0.05 degrees on a grid in metres |
| canopy height | every value is one of LANDFIRE's classes, and there are three or more, or the band is called `CH` and all are 150 or more |
| base height | it has LANDFIRE's ceiling of 100, or is in the heights' own file |
| bulk density | the bases are metric |

**What cannot be told.** The scripts of two earlier reports of bugs must go on working. One has an even hillside in metres with no unit and no slopes, and the other a band `ch` that is 150 everywhere. The same bytes could
be meant as feet. The exceptions for a plane and for `CH` exist for those two, and are as narrow as they can be: both take only rasters that were made by a formula, which no survey is.
They are special cases, and so [known issues](../analyst-on-perimeters-and-places.md#the-three-exceptions).

A run that began with an assumed unit cannot add one, since its scenario's text is its identity. So for a run that has begun, a refused import is tried again with the usual units. The fingerprint shows that it read the same.

## Times in KML

GDAL 3.6's LIBKML writes a date's field into each placemark but not into the schema, and reads only what the schema lists. Its older driver reads no such field at all.
Adding the missing fields to the schema would have mended one driver. The properties are now read from the XML, and GDAL reads only the geometry. So a picture's outline is no longer a feature either.
A `TimeSpan` with only a date was refused as `ignitions[0].time`, which the file does not have. The message now names the element, and says that it may be the folder's.

## The test of other coordinate systems has embers again

The default embers are too few for two grids to agree within its 5%. These are the cells that burn with seeds 1 to 4:

| embers | on UTM | on the sinusoidal grid |
| --- | --- | --- |
| none | 21,370 | 21,375 |
| 400 a hectare, 20 m across, 200 m far | 33,515, 34,735, 34,600, 34,868 | 35,503, 34,742, 34,583, 34,256 |
| **1,000, 2 m across** | 27,153, 26,614, 26,702, 26,488 | 26,920, 26,651, 26,959, 26,732 |

The first try failed with seed 1, by scatter: its means are 1% apart. In the second every pair is within 2.5%. The limits and the seed are the original's, and the embers must add a fifth to the fire.
