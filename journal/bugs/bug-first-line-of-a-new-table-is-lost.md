# The first line of a station's new table did not reach the fuel

**Found by** a model that tested the wildfire's inputs.

**How it showed.** The run's table had a line for the hour with which the new one began. The new line's rain and humidity were dropped in silence, and the fire ran on where one joined table stopped it.

**Cause.** The new table went on from the fuel of the very line that it replaced, so its first line had no time in which to act.

**Fix.** It goes on from the last line before. A running total says nothing of its first line's rain, so that line keeps the rain of the one that it replaces.

**Test.** `test_a_new_tables_first_line_replaces_the_runs_line_of_that_hour`.

**Two more of the kind**, by the same finder.

- Rain that fell between two tables of running totals was lost. A total that differs from the run's may also be a reset, or another gauge's, so such a table is now refused until it begins with a line that the run has.
- After gridded new weather, a station went on from the driest square, and after a scenario's rasters from their mean. It is now the mean on both routes, of about a thousand squares for new weather.

The two tests after that one show these.

**Cost.** That refusal. No release has gone on from a run's fuel, so no stored run changes.

**What a tester of the fix found.** A total of 0 kept the rain that the replaced line had forecast. A first line of `rain_last_hour` now acted, and was not scaled to its table's step.
And a first line just after one of the run's still lost its rain, since that could last only as long as the gap. It may now last for one step of its table, which can count twice a shower that both tables have.
`test_a_new_tables_first_rain_counts_for_as_long_as_its_next_line_does` shows the last two.
