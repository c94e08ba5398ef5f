# Four times and a height were misread in silence

**Found by** a model that tested the clients and the wildfire's readers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Bands named `2024-08-01 12:00-13:00` were dated 13 hours late. | The period's end was read as a zone. | Names that may be periods are refused, by the rule for a table's times. So are `UTC +2`, `T+6`, `_006`, a tag `valid_end_time` or `hour`, and a time beside a tag `step` or `fxx`. | `test_a_raster_whose_place_or_time_is_in_doubt_is_refused[may be a period]` |
| Means blew one period late if the axis of time was named `t`. | The axis in `cell_methods` was known by a list of words. | The band's own dates name it too. | `test_what_a_raster_says_of_its_place_and_time_is_read[means over an axis of any name]` |
| A date that Python's client had given, and was sent back, moved by the run's zone. | numpy's times are in UTC, and were written with no zone. | They get a `Z`, unless the run's start has no zone. | `test_a_time_that_the_client_gave_is_the_same_time_when_it_is_sent_back` |
| With `--follow-clock`, the map began a what-if too early by as much as the run was behind. | It counted from the last published tick, and the forecast from the present. | It counts from the status's `present_tick`. | `test_a_what_if_is_never_taken_for_the_run[from_the_present]` |
| A scenario with `wind_height = "10m"` took an English `.wxs` for 10 m, and new weather took it for 20 ft. | Only new weather heeded that the format's winds are at 20 ft. | The scenario is refused, since its setting may be meant for live winds alone. | `test_a_scenario_at_another_height_refuses_a_producers_winds_at_20_ft` |

**Cost.** A new scenario whose `.wxs` or FEMS table really has winds at another height must give them in a plain table. Runs that have begun go on as they were.

**What a tester of the fixes found.** Periods with seconds still passed, and Python's what-if added a `Z` for a run with no zone. A pandas time with no zone may have come from the client, in UTC, or be local, so it is refused.
