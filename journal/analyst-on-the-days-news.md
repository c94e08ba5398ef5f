# An independent trial of crowns, local weather, the day's news and ensembles

The tester is a model that wrote none of these. It used 5c294e60 as an analyst would, and read the code for what to try.

## Wrong answers given in silence, now mended

| the file | what happened | now |
| --- | --- | --- |
| GRIB or netCDF, whose bands have dates | The dates were ignored: bands at 0, 3, 6 and 12 UTC blew every `band_s` from a start at noon | Bands hold from their dates, as a table's lines do |
| a speed in `kt`, `km/hr`, GRIB's `[m/s]`, or named `wind_mph.tif` | Read in its key's unit. One fire had 1,711 cells for 6,660 | Refused, as is any unit that is not known |
| a wind that says it is at 10 m; one of 63 m/s; `band_s = 1` | Taken as at 20 ft; as real; as one second | Each is refused |
| four bands of bytes | The last was taken for an alpha band, and dropped | It is a mask only if it reaches 255 |
| a gauge's running total of rain; `PRCP` or `Total Precip` | By the code, the first soaks the fuel and the others were ignored | Refused |
| a crown's base in metres beside trees in decimetres | A tenth as high, with a note | Refused if it has fractions. Whole metres cannot be told |
| a barrier's `Width (m)` or `WIDTH_FT`; a shapefile with no `.dbf` | 10 m wide. Without a `.dbf`, ignitions have no times either | The first is read, and the others are refused |
| a GeoPackage with an origin and roads | Both were lit: 92,784 cells for 12,984 | Refused, with the layers' names |
| a live forecast that is dated a month late | Accepted, and did nothing | Refused |
| a forest with no crown layers | Nothing was said. Tubbs scores 0.25 so, against 0.53 | The import says so |

GPX tracks, a GeoPackage with no CRS, and roads of one point were refused, and are read. Python's `forecast` could not send a station's live moistures.

## What held

- With random rasters, crowns, embers, a barrier, three observations, two forecasts and a lifted wind: ticks of 4, 10 and 20 s gave the same bits. Four workers, of which two were killed in turn,
  equalled `reference` with a rollback, with two replicas and with a rebuild. So did a branch from a snapshot.
- An observation in the first tick after a forced upgrade of each of 897f3e2's stopped fires equalled `reference`.
- An ensemble's probability and percentiles equalled those of its ten members, each run alone.
- A fire lit from the map's downloaded perimeter was within 1.1% of the unbroken one after six minutes, and one from an export within 2.3%.
- Of 74 ways of saving a `.wxs` and a station's table, none was misread. Nor were rasters in degrees, from 0 to 360 too, or ignitions in five other formats.
- The scenarios that measured 897f3e2 still start, though most were run only in part. The ordinary 48 hours, whole and with the new embers, took 14 s and 44 MB.
- **The 3% for 0.03 degrees is not the rasters' rounding.** A steady wind with no embers does likewise on patchy fuel: 260, 260.03, 260.06, 260.1 and 260.3 degrees burnt 7,815, 7,739, 7,806, 7,758 and 7,773 cells.
  The scatter does not grow with the turn. The guess, not checked, is that it comes from which path wins each cell.

## Left open

All but the second have since been mended: [observations](days-news.md), and [the files](bugs/bug-guessed-units.md).

- **An observation is refused if the whole landscape would not fit the workers**, and the message says "make it smaller". Two workers of 2 GiB take 142 million cells, so 12 km at 1 m.
  The model can wake a sleeping tile only by saying that it ignites, and does not know which tiles exist. Bounding the fire by its top speed covers any landscape within hours.
  The mend is a function by which a model wakes every tile that exists, so that a step is planned from `present` in place of `awake`. No digest should change.
- After an observation, the map's download of an earlier time has the corrected fire: 5.7 ha, where the headline says 16. The file [now says so](map-tiles.md#downloads-of-a-corrected-past).
- GDAL writes a KML's `time` in a form that GDAL then drops, so that ignition is lit at the start.
- A total of rain that is reset each midnight is not told from rain. An undated `hour` of 0, 0.25 and 0.5, and unlabelled feet, are as the manual says.

## A second reading of [the replaced tests](replaced-tests.md#the-wildfires-new-embers-and-crowns)

| change | verdict |
| --- | --- |
| The test of the embers' hold | Sound. The hold is gone, its refusal is still tested, and the new test is stricter. Its expected distance repeats the code's formula, so it cannot show that the formula is the published one |
| Unit tests set `embers.delay_s` | As strict. Spot fires still start in time to matter: in like scenarios, `kNearEmbers` burnt 6,572 cells for 4,691, and the corner 2,002 for 1,362. No unit test compares ticks at the default delay; ticks of 24 and 480 s gave the same bits here |
| Other coordinate systems, with no embers | Sound, with the same limits. **Narrower**: it no longer has embers on a grid that was laid anew |
| Zeros in the `.lcp`'s last bands | Sound for the six layers. That left no `.lcp` with real crowns, which `test_an_lcp_has_the_crowns_of_its_layers` now has |
| "headings of the fuel moistures" | As strict. The same message, for a file that still deserves it |
| The examples and benchmarks set `embers` | Sound, and the manual says so. Their figures are not those of the defaults. The 7% was not measured again |
| The known digests, and `santa-ana.jsonl` | Unavoidable. They are the new code's own output, so they guard only against later change |
