# Four kinds of file gave a wrong fire in silence

[An analyst's trial](analyst-on-the-days-news.md#left-open) left them open. In the first three the reader took the usual meaning unless the values ruled it out. Now it takes a meaning
only if the file says it, or the values rule the others out.

## Rain that is a running total

Only a total that never fell was refused. One that is reset kept the fuel soaked until each reset.

| option | verdict |
| --- | --- |
| look for falls at midnight | Gauges are reset at 7 or 9, or at midnight in another zone, and a forecast's buckets every 6 hours |
| refuse every plain `rain_mm` | Also refuses the dry files that are usual in a fire |
| take it only if no two wet lines adjoin, or a shower falls twice to zero within 6 hours and nothing stands still for 6 | Chosen. The last clause catches sums over the last 24 hours |

The mend is a heading, `rain_since_last_mm` or `rain_so_far_mm`, so nobody edits numbers. Synoptic's sum over the last hour was counted on every line, six times over in a file of ten minutes, and is now shared out.
A reset that is followed at once by more rain than the total had cannot be seen, and loses that total once.

## `hour` with fractions

0, 0.25, 0.5 are quarters of an hour, or a spreadsheet's 00:00, 06:00 and 12:00. Any fraction is now refused, unless dates beside it show hours or it spans over 10.
897f3e2's own example, which goes to 13.25, is the reason for that exception. So days in steps of 6 or 12 hours, for over ten days, under the heading `hour`, would still pass.

## Heights with no unit

The import printed what it assumed, and went on. Feet made slopes 3.3 times too steep, and trees and crowns' bases a third as high. Refusing every unlabelled layer would refuse all of LANDFIRE, which labels none.
But it can be told: its four landscapes here have 5 to 11 heights, all among its classes, and bases that stop at exactly 100. They import as before, with no new setting.

A slope layer that was itself made from feet as if they were metres agrees with them, and cannot be told. Nor can bases in another unit than the heights in the same file.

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
