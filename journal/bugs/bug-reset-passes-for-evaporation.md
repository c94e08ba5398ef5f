# A reset of the rain gauge passed for evaporation

Found by a model that tried the product as an analyst, and listed as a known issue. A total's rain was lost once.

**Cause.** Any fall of under 5% was evaporation.

**Fix.** It is refused if the whole reading could have fallen since the line before. [A reset that leaves no
fall](bug-slips-without-a-sign.md) cannot be seen.

**Test.** `test_a_reset_in_heavy_rain_is_not_taken_for_evaporation`.
