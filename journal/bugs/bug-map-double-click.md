# A double click on a button moved the map's pin

Found by a model that tested the map, on the button that confirms an input.

**Cause.** The first click closed the dialog, and the second reached the map.

**Fix.** A repeated press reaches the map only if the first one did.

**Test.** `test_a_paused_fire_can_be_steered_and_read[double_confirmation]`.
