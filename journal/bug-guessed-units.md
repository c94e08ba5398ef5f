# Four kinds of file gave a wrong fire in silence

[An analyst's trial](analyst-on-the-days-news.md#left-open) left them open.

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
Now it is refused only if, as days, it is whole hours that would change the weather within the run, while as hours it ends in the first half; or, in a live forecast, if it stays under 1. Dates beside it settle the matter, and so does a span of over 10, as in 897f3e2's example.

So six-hourly days still pass for hours in a run of six hours or less. Raising its `ticks` does not reopen the question. The model tells that case by `Setup::warn`, which is empty while added ticks are vetted; a new member would have changed the models' interface.

## Heights with no unit

The import printed what it assumed, and went on. Feet made slopes 3.3 times too steep, and trees and crowns' bases a third as high. The first mend refused whatever could not be proved to be LANDFIRE's, and so also
files that follow 897f3e2's manual. Now its units hold unless something gives a reason for doubt:

| layer | is refused if |
| --- | --- |
| elevation | the slope layer has under 0.7 of its steepness; or, with none, its CRS is in feet, or 3% of the fuel would be steeper than 45 degrees |
| canopy height | hardly a tree would reach 15 m, or the CRS is in feet; unless the values are three or more of LANDFIRE's classes, or too tall for feet |
| base height, which 897f3e2 did not read | it has neither LANDFIRE's name nor its ceiling of 100, and is not in the heights' own file |

Gentle land in feet with no slope layer, and forests of over 150 feet, are still misread on a grid in metres, with a note of what was assumed.

## Times in KML

GDAL 3.6's LIBKML writes a date's field into each placemark but not into the schema, and reads only what the schema lists. Its older driver reads no such field at all.
Adding the missing fields to the schema would have mended one driver. The properties are now read from the XML, and GDAL reads only the geometry. So a picture's outline is no longer a feature either.

## The test of other coordinate systems has embers again

The default embers are too few for two grids to agree within its 5%. These are the cells that burn with seeds 1 to 4:

| embers | on UTM | on the sinusoidal grid |
| --- | --- | --- |
| none | 21,370 | 21,375 |
| 400 a hectare, 20 m across, 200 m far | 33,515, 34,735, 34,600, 34,868 | 35,503, 34,742, 34,583, 34,256 |
| **1,000, 2 m across** | 27,153, 26,614, 26,702, 26,488 | 26,920, 26,651, 26,959, 26,732 |

The first try failed with seed 1, by scatter: its means are 1% apart. In the second every pair is within 2.5%. The limits and the seed are the original's, and the embers must add a fifth to the fire.
