# Days, and the clock's hours, passed for hours since the start

Found by a model that tried the product as an analyst, and listed as a known issue. The weather changed 24 times too
fast, or at the wrong time of day.

**Cause.** A column `hour` had exceptions for earlier test files, and was doubted as the clock's only beside dates.

**Fix.** Fractions are refused unless dates bear them out. So are hours from 0 to 24 in a run that does not start at
midnight. Such rules would have kept a run that has begun from being made longer, as the scenario was then read as a new
one. Now only what the added ticks bring is refused.

**Test.** `test_days_are_not_taken_for_hours_though_they_are_far_apart_or_end_with_the_run`,
`test_the_clocks_hours_with_no_date_do_not_count_from_the_start`,
`Accepted.MoreTicksRaiseNoDoubtAboutWhatTheRunBeganWith`.
