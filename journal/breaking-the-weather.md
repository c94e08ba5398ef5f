# Trying to break the weather, the rasters and the new physics

This is model-written, by a tester that did not write the code. No real GRIB or netCDF of a producer was at hand. ERA5's netCDFs and FEMS's, Synoptic's and Open-Meteo's
tables were made after published listings, and the other files from what the tester knew of them.

## What broke

| case | the wrong fire | now |
| --- | --- | --- |
| An earlier release's run, rescued with `snapshot --stores --scenario fire.toml`, or resumed after its `scenario-copy` was deleted | Its logged calm faded: 152 cells for 21 | The edition is part of the fingerprint. The rescue finds it by that, and a run with the wrong one is refused |
| HRRR, cut with `gdal_translate` into another GRIB | GDAL clears the flag that says that the components follow the grid. The fire was turned by 12 degrees, and overlapped the right one by 0.64 | It asks for `wind_north`. GDAL's copies are known by their empty section 2 |
| HRRR through cfgrib, which calls the components `eastward_wind` on any grid | The same | It asks, unless the grid was in degrees or `GRIB_uvRelativeToGrid` is 0 |
| HRRR warped to UTM, following the advice to say `"grid"` | 0.65 | The advice names the original, and allows `"grid"` only for a cut |
| An hour's file without the wind at 10 m; lone components of two different hours | The hour before held; the halves were mixed | Refused |
| Heights, bases or densities of the canopy missing under 40% of the trees | Only noted. The zeros that show a gap to be one were sought under the trees, where there are none | Refused |
| LANDFIRE's trees with a user's own elevations in feet, and slopes from `gdaldem` | Three times too steep | Slopes with fractions are not LANDFIRE's, so it asks |
| `wind_knots` beside another speed that disagrees | The other won | Refused, like the other pairs |

With `slope_unit`, slopes from feet still bore out "metres". The import [now asks there too](bugs/bug-classes-of-feet.md).

A few sound files were refused, each with its cause: Open-Meteo's with both `precipitation` and `rain`, an airport's `T` for a trace, Environment Canada's with an empty column of rain,
times written as `20240801T100000`, and ERA5's older netCDFs that have two `expver`. The four tables are now read.

## What held

- ERA5 as netCDF-4 of both generations and as GRIB1, cut or global, from -180 or from 0. NDFD's two periods in any order. A GRIB behind a bulletin's header. WindNinja's grids and stations. LANDFIRE's names of four generations.
- 124 respellings of two stations' tables gave the same fire or a refusal.
- Cruz's two equations and his criterion are those of Pyretechnics. Tubbs scores 0.559, and Camp 0.273, 0.303, 0.323 and 0.335.
- In seven new cases, smoke differed by at most 4.9% of its peak between ticks of 1 and 120 s.
- Arrivals were the same to the bit at ticks of 3 to 120 s, with crowns, embers, three fading winds and a live forecast, and `check` passed on that. So they were with `tick_s` equal to `embers.delay_s`.
- Forced upgrades at cells of 1, 2 and 3 m, and at ticks of 523 and 600 s, kept their fire and smoke.

## The 271st cell

The test of the day's news expected exactly the 270 observed cells at the end of the observation's tick. `reference` gives 271 for 6 of 40 choices of that tick, with no cluster at all.
In the five that were looked at, the extra cell touches the rim, and caught after the observation. That is fire which agrees with the perimeter going on, so the test was wrong.
It now asks that every observed cell has burnt, that any other caught no earlier than the observation, and that those are fewer than five. In 181 more choices there was never more than one.
