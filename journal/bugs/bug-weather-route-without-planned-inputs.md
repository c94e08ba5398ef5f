# `/v1/weather` left out the planned inputs

**How it showed.** It gave a wind for a later tick that would not blow. Found by a model that tested the forecasts.

**Cause.** The gateway's copy of the model was given only the inputs in the schedule.

**Fix.** A second copy is given the planned ones too.

**Test.** `test_the_weather_of_a_later_tick_has_the_planned_inputs`.

**Cost.** The planned inputs are read again after each live one, when somebody asks.
