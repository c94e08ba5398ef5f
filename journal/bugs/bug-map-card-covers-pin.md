# On a small screen the card covered its pin

Found by a model that tested the map, at 360 x 640. At 667 x 340 the card was cut off.

**Cause.** The card has a fixed place, and left room for the scale below it.

**Fix.** The map moves aside when a new card covers its pin. On a low screen the card may lie over the scale.

**Test.** `test_a_paused_fire_can_be_steered_and_read[small_screens]`.
