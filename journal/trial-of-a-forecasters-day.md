# A trial of forecasts, places, parts and new weather

Written by a model that wrote none of that code. It used small fires on the real programs, and judged answers, not times.

## What broke

| what happened | cause | now |
| --- | --- | --- |
| A paused run took an observation with no `erase` that put out its whole fire. | An earlier observation of a corner had said `erase`. That held for the tick, and a paused run stays in one. | Only the land that such an observation gives up is left out of the count. |
| A what-if of `controls` changed nothing, with no word. | At 30 s a tick, the run had bound an input two ticks ahead. The what-if went to the next tick, so that input overruled it. | A what-if and `--weather` go to the tick of the last live input. From `--tick` or a snapshot, the forecast says that later inputs apply. |
| Slopes 4.2 times too steep passed, with `elevation_unit = "ft"`. | They were made from finer elevations, in feet as if in metres. The check had an upper bound. | It has none. |
| The name `a;=1+1;` gave a formula to a reader that splits at semicolons. | Only commas made a name quoted. | Semicolons and tabs do too. |
| A radius of `1.200` beside decimal commas was 1.2 m. | Each number was read by itself. | It is refused. |
| A row of totals in a table of WKT was refused with no cause. | GDAL's error has no text. | The refusal names it. |

For the first, I began with a copy of the events as they were at each `erase`. A feed that alternates would chain such copies without bound.
Taking the given-up land out of the denominator fails too: a later `erase` would then raise the share, and `reference` would refuse what the run had taken.

## What held

- Forecasts from `--dir`, `--url` and `--from`, of runs that were running, paused, finished or crashed, or had just lost a worker or the leader.
  Each had every acknowledged input, and the digest of `reference`.
- Gridded weather in seven parts, then ERA5's winds and `controls`, through those kills, a snapshot, a rescue from the stores and a branch.
- The odds and arrivals of 30 points, lines and polygons, from a GeoPackage in feet, against a count in seven members' own exports with OGR's distances.
- Parts `0/2`, `1/4` and `3/4` gave one process's bytes. Missing, doubled, foreign, cut and empty parts were refused.
- 26 cases of burn periods, spread factors, wet and dry weather and variation. A fire that rests 30 ticks has exactly the cell counts of one that is 30 ticks younger.
- Observations beside a fire, with `within`, of a line one cell wide, and of 400 spots.
- 195 spellings of four files of places, in CSV, GeoJSON and KML, but for the last two rows above.

## Left

- Slopes that were made from feet still pass if the file's name has `slpd` or `slpp`, or if the elevations were smoothed so much that the slopes are under 2.8 times too steep.
- `places.csv` has no byte-order mark, so Excel must be told that it is UTF-8. A spreadsheet shows the name `007` as 7. No real spreadsheet was tried.
