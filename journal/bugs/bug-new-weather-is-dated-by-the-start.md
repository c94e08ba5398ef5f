# New weather's dates were judged by the start, or not at all

Found by a model that tested an analyst's day. After daylight saving had ended, a table in local time blew an hour early. On the third day, 8/4/2024 was refused.

**Cause.** Only neighbouring lines were compared for a change of the clocks, and the order of day and month needed a line near the start.

**Fix.** The reader is told the present, which settles the order. The first line, the first band and `from` are compared with the start, unless the weather gives its own `time_zone`.

**Cost.** Where the clocks do not change, a table from after others' change must give `time_zone`.

**Test.** `test_a_change_of_the_clocks_since_the_start_is_not_missed` and `test_the_present_tells_the_day_from_the_month`.
