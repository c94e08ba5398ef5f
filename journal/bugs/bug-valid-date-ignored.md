# A forecast's valid date was ignored

Found by a model that looked into the refusal of a `valid_time` with no date. That was refused even where it agreed with
`time`. And under `date,time,valid_date,valid_time`, tomorrow's weather was taken for today's, in silence.

**Cause.** Only whole times were compared. A bare date was skipped, and a bare time of day could not be read.

**Fix.** Either half is completed from the line's own time, and must then agree with it.

**Test.** `test_half_of_a_valid_time_is_compared_with_that_half_of_the_time`,
`test_tomorrows_weather_is_not_taken_for_todays`.
