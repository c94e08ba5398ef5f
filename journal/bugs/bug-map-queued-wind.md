# The map hid a queued wind

Found by a model that tested the map. After a reload, a paused run showed only the old wind, which invited a second input.

**Cause.** The page looked at the log only up to the tick shown.

**Fix.** The headline and the wind's tool name a change that is still to come.

**Test.** `test_a_paused_fire_can_be_steered_and_read[queued_wind]`.
