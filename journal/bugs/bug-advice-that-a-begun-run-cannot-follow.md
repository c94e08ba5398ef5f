# A refusal advised a setting that a begun run cannot change

Found by a model that tested an analyst's day. A `.wxs` has no zone, and its refusal said only to set `wildfire.time_zone`.

**Cause.** The calendar worded every mend for a scenario.

**Fix.** New weather takes `time_zone` and `wind_height`, and a calendar knows whether the run has begun.

**Cost.** None.

**Test.** `test_no_refusal_of_a_live_input_advises_a_setting_of_the_scenario` and `test_a_toml_gives_its_files_zone_and_height`.
