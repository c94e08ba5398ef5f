# New gridded weather is an input

**The problem.** A run could take only one table for everywhere, which added a tenth to Tubbs's area. New rasters meant a replay from tick 0,
or a restart from the perimeter without history, smoke or embers.

## Where the values live

| option | why not, or why |
| --- | --- |
| a second set of pages, which an input names by its hash | The first sketch, and not built. It has no limit of size. But the pages would need their own copies, witnesses, rescue, place in snapshots and garbage collection before an input could be acknowledged. |
| the gateway runs GDAL on an upload | Not built. Gateways would need GDAL, and a raster can name other files on the gateway's disk. |
| **the values are in the log** | Chosen. Crashes, rescues, snapshots, branches and `reference` needed no change, and the protocol only one rule of room. |

The command reads the files with the scenario's own importer, and posts plain JSON that any program could write. The gateway condenses that into parts, as it does a large perimeter.
The importer needs to know where the fuel is, so the model passes it a bit for each zone, read from the run's own pages.

**The price** is the log's 16 MiB, which nothing ever leaves. Its last 3 MiB are kept from large forecasts, or a feed would shut out every other input.

| weather | squares | in the log | to send |
| --- | --- | --- | --- |
| 16 hours of HRRR's or ERA5's winds over Tubbs | 1,920 m | 31 kB | 0.9 to 1.6 s |
| Tubbs's own five rasters, 25 bands | 240 m | 987 kB | 5.1 s |
| Camp's, 37 bands at 30 m | 480 m, where a scenario has 120 m | 877 kB | not sent; 3.6 s to read |

So a run takes about 400 updates of the first kind, but only 13 of the others. Pages in the stores are the cure, if anybody needs that.
The times are single runs on four cores of a host with a load of over 100. In a run of Tubbs paced at 100 ms, the longest gap was 104 ms before, and 131 ms while the first two kinds came.

## The logged form

A worker is allowed six times an input's size for it, so a general compressor would need a cache of unpacked bands. Instead each block of 6 x 4 zones has its least
value and a width in bits, and the model reads values straight from the digits. Tubbs's five fields take 4.5 letters a zone, where the pages' 10 bytes would take 13.3.

## The same bits as a scenario

Files that come in tick 0 give the digests of a scenario that names them, smoke and members included. That took three things: the same zones, north turned by those zones and not
by the scenario's, and a mean wind that counts only zones with fuel. Later, new weather begins a period even if it is the old weather, and embers then fall elsewhere:
Tubbs's own rasters in tick 1 burnt 77,687 cells for 74,592 after five hours. Camp's, at 480 m, burnt 86,683 for 87,776.

## Choices

- **Only the wind.** HRRR has no fuel moisture, so a period has one band for its wind and one for its moistures. Moistures that never changed do not run out.
- **Bands with no dates** could count from the start or from now, so they need `first_band_s`.
- **A forecast that is bound to a later tick**, as in a paused run, would have overruled a what-if a few ticks in. So `--weather` drops those.
- **No `--key`.** The command leaves out bands that are over, so a second call would send another body. Sending the same weather twice does no harm.

## A wrong guess

Reading Camp's rasters took 57 s, and their size was blamed. But the last row and column of zones jut out of the raster, and for those the importer found the mode of *every* zone.
Doing that only around them takes 3.6 s, and leaves the imports of Tubbs and Camp as they were to the bit. A box of one row came back empty from GDAL, so it has a margin.

**Tests.** `test_new_weather.py`. By hand, GRIB1, GRIB2 on HRRR's grid, and a netCDF from `grib_to_netcdf` were written with ecCodes and sent to a live Tubbs, which then equalled `reference`.
Their values were made up: no producer's own file was at hand.

## Why old weather cannot be dropped

The log fills for good (K103). Weather that has been replaced looks as if no kept tick needed it, but each of these does:

- **Tick 0 is always kept.** A run that loses every copy of a chunk goes back to it (guarantee 8's exception). An upgrade is verified by computing every published tick again (5), and a branch equals `reference` from tick 0 with the logged inputs (13).
- **An acknowledged input is never lost**, and its retry is compared with its body (10).
- **Later ticks read past weather.** A path of fire that has waited is timed through all periods since it began, and the dead fuels' moisture follows from the days before. So a model cannot say from its inputs alone what is past use.

So the bytes must stay somewhere durable, and what could be freed is only their place in etcd and in each worker's memory. That is the first option of the table above: pages in the stores, with their own copies, witnesses and rescue, and a model that fetches them.
It is a new feature, and was not built. [Cancelling in place](inputs-in-parts.md#cancelling-parts) works only for parts, which nobody was told of and no tick has used.
