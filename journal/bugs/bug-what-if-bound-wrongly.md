# A what-if acted late, was overruled, or was dropped

**How it showed.** A firebreak waited 30 ticks for large weather. After an amendment, a pending wind overruled the one that was tried. A wind that equalled a pending one was dropped.
Found by models that tested the forecasts.

**Cause.** Every line without a tick was bound to the last live input's, of whatever kind. Inherited inputs did not count as live, and the line then passed for a repeat.

**Fix.** Only a change of the weather waits, only for pending weather that a client has sent, and with a warning. A line that names no tick is never a repeat.

**Test.** `test_only_a_what_if_of_the_weather_waits_*` and `test_a_what_if_follows_the_pending_weather_*`.

**Cost.** None.
