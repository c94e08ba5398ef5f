# Lifted spread factors limited the live wind for good

Found by a model that tested forecasts and the map. A wind that the run had taken before was refused.

**Cause.** The strongest live wind was only ever lowered.

**Fix.** It is worked out anew from what holds from now on, after each forecast and each change of the controls.

**Cost.** Each such input looks at all the periods to come.

**Test.** `test_what_is_lifted_or_replaced_no_longer_limits_a_live_wind`.
