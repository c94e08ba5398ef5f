# A forecast is a tick and an input log

## The problem

Tried as a forecaster would, a 12-hour forecast of Tubbs beside its live run took `save`, `snapshot`, an edit of `ticks`, `up --from` and `export`: 27 s, and a
folder of 400 MB. Places were fixed at tick 0, and an ensemble did not report them. An ensemble had one machine, one model and no way to go on after a crash.

The targets were 5 s for that forecast, and 5 minutes for 1,000 members of Camp's 36 hours while a tenth of the machines are destroyed.

## What was built

A `Future` is a scenario, a checkpoint and an input log. A forecast, a what-if and a member differ only in those.

**The newest tick is replayed, not saved.** Asking the run to save needs the operator's token, costs it a checkpoint, and in a run in real time may wait for a tick.
So the command reads the saved checkpoint, replays to the newest published tick, and compares that with its record. That is at most 5 s of the run by default.
The tick is then held in memory, and no snapshot is written.

**A what-if's input needs no tick.** Nobody knows which tick of a live run will be the newest. An input for a tick that has passed is refused. Starting earlier by itself
would have been easy, but the user would then get a forecast from a past that never was without having asked for it. `--tick` asks for it.

**Parts keep every member's cells.** Odds could be summed, but percentiles cannot be merged exactly from anything smaller. A member of Camp takes 3.3 MB, so 1,000 take 3.1 GB.
Histograms would be smaller, but either coarse or different from today's rasters. One file for each member gives a restart for nothing: a part skips the files that are sound.
A whole ensemble keeps the same bytes in memory and is summed up by the same code, so the two cannot differ. Its files equal those of the code that it replaced, byte for byte, on Camp.

`merge` checks members, not parts: each must be there once. So parts of different sizes fit, and a part that is slow can be split.
Members are dealt to the parts in the order of their wind and dryness, which is roughly that of their cost.

**Places are found without the model.** The wildfire could have read them with its own importer and geometry. Then no other model would have had them, and an export of a live run would have had to download the landscape.
So a small program reuses the importer's readers of vector files, and finds the cells with numpy. That is a second rasteriser, and a test holds the two to the same arrival at 42 places.
GDAL's buffers were not tried, as they make polygons of circles.

## Where the time went

All figures are processor seconds on a host with two to three times as many busy threads as cores, or more, which can double them. Old and new ran side by side.

| change | case | before | after |
| --- | --- | --- | --- |
| 512 unpacked pages in place of 64, where one process reads the file | Camp, share of the profile in LZ4 and in hashing pages | about 30% | under 1% |
| `exp` and `log` scale by powers of two without libm | Camp, 31 hours, twice | 20.1, 17.9 | 17.7, 15.2 |
| perimeters are written with whole arrays, on threads | Camp's 36 hourly perimeters, 67 MB | 28.6 | 17.0 + 1.1 |
| GDAL looks for longitude 180 only in a shape that spans it | the same | 18.0 | 12.5; 10.6 on one core |
| the model is described once, and not for each member | a member of Camp | 0.035 more | |
| members skip smoke | a member of Camp's 36 hours, with every other change | 56.6 | 30.0 |
| all together | the same, taking turns on one core | 65.8 | 30.0 |
| all together | two members of Santa Ana at 1 m, to which nothing was tuned | 128 | 69 |
| all together | two members of Tubbs's first 5.5 hours, with their files | 9.4 | 8.5 |

The perimeters' bytes are the same, but for a tie in the last decimal, which is a millimetre: one of Santa Ana's 12,000 numbers.

## The targets

Neither has been timed on a quiet machine. `bench/forecasts.py` does that.

| case | on four cores of that host |
| --- | --- |
| 12 hours of Tubbs beside its live run, with mean weather and no crown fire | 4.1 to 4.8 s and 5 processor seconds; 7.4 s at worst |
| the same with gridded weather and crown fire, which burns four times as much, before the perimeters and `exp` were made cheaper | 14 to 17 s, in which it got one core |
| 40 members of the first on four Dask workers, of which one is killed | 21 s, twice the processor time over the cores. A member takes only a second, and each part starts a process and reads the places |

So 1,000 members of Camp cost 30,000 processor seconds on that host at its busiest, where they cost 66,000. From quieter runs of its first 31 hours we estimate 13,000 on idle cores. [On a quiet machine](quiet-figures.md) a member took 27 core-seconds, so that estimate was half of the truth.
Five minutes then takes about 60 cores, or 130 at the higher figure.

While a process of the run was killed every 2.5 s, 69 of 69 forecasts began after the newest tick that had been seen, had every acknowledged input, and equalled `reference`.

Merging 1,000 members of Camp takes 12 processor seconds for the percentiles, on all cores, and the perimeters after that.
10,000 places take about 4 s to read, and four take 0.3 s, while the tick is being fetched.

## Wrong guesses

- We expected smoke to be what made a member dear, and the physics to be the rest. Camp's scenario for scoring has no smoke, and a third of its time went on unpacking the same pages again. The cache was emptied whenever it passed 64 pages, and the front lies on several hundred.
- We expected the end of an ensemble to be negligible. Writing the hourly perimeters took as long as a member, on one core, in every export of that fire.
- `ldexp` and `frexp` were 3% of the profile. Removing the calls gained 13%, presumably as their callers had to spill registers around them.
- GDAL's netCDF driver does not read `EPSG:32611` from `crs_wkt` or `spatial_ref`, and then ignores `srid` too. With `srid` alone it does.

## What is left

A member of Camp is now mostly physics, with no function over 12%. A fifth goes on the paths that wait in a tile's memo: they are sorted out, copied and hashed in every tick, though few are due.
A member needs no digest, which would save 5%. With Cruz's crown fire, the shape of the fire in the crowns' fuel is worked out and never used.
