# One reader for each kind of file, on every route

**The problem.** The same readings burnt another fire as new weather than in a scenario, and `--places` took files that a scenario refuses. Each later route had a reader of its own,
or borrowed the scenario's with the scenario's settings. Three rounds had mended them form by form.

| kind | the one reader | what was deleted |
| --- | --- | --- |
| places | `import_places.py`, `geojson.cpp` and `place_area.cpp` | `read_places.py`, with its own projection, checks and rasteriser; the second pass over the file |
| steady numbers | `read_table` | the copying in `of_numbers` |
| tables | `read_file`, which is now told the file's own zone and height, the present, and the run's fuel | nothing |
| a GRIB's grid | `import_grib.py`, for each message | the look at the first message |

`tests/cluster/test_every_route.py` takes the scenario's tables of accepted and refused files through each route. It found one more difference: a table in Windows' encoding lost its signs for degrees on the way into JSON.

## Places

`--places` serves any model, and a model of your own does not link the wildfire.

| option | why not |
| --- | --- |
| A hook through which the wildfire judges the file | Other models would keep the second reader |
| All of the judging in Python | Live GeoJSON is judged in C++, so the signs of a partial download and the test of rings would exist twice |
| **The readers as a library of the runtime** | Chosen. It costs one more archive in `tickgrid-dev` |

## Logged tables keep their meaning

A table is logged as its text, and the model cannot tell an old line from a new one.

| option | why not |
| --- | --- |
| The command marks new tables, and an unmarked one is refused if its moistures jump | Nearly every station's table that a program posts would be refused, in new runs too |
| The gateway marks them | `--inputs` and `amend` would need the same, and a retry would differ from its logged body |
| **Edition 2** | Chosen. A run that this release begins reads tables, and tunnels, in the new way |

A run of an earlier edition reads its log as before. It reads a new table both ways, and if they differ, refuses it until it has `"edition": 2`. The commands add that themselves.
The edition is in the fingerprint, so an earlier release's run whose `scenario-copy` was deleted is refused, where it would otherwise be replayed differently.

## Where a station's moistures begin

They go on from the run's if the run has weather from before the table's first line. Otherwise the table knows as much, and begins as in a scenario.
The run keeps them unrounded and unvaried. At a tenth of a percent, hourly tables would stall the 100-hour fuel, and a member's factor would be applied twice.
After gridded moistures, a table goes on from the scenario's mean, or from new weather's driest square.

## What is asked, and not read

- A direction on a GRIB's grid whose flag is set. The standard has it from true north, but no real file was at hand to show that producers agree.
- A netCDF's plain `time` beside a lead, unless the leads differ and all give one time of issue. CF would make it the valid time, and WeatherBench's is that of issue.
- Messages on different grids in one file. GDAL could open each by itself, but `cat` is easy to leave out.
- [A time that is only in a file's name](bugs/bug-time-only-in-a-files-name.md).
