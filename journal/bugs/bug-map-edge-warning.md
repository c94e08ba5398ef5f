# The map's warning about the edge was wrong both ways

**Found by** a model that tested the map in a browser.

**How it showed.** It was missing if the fire reached the edge off screen, and shown for times before it did.

**Cause.** It looked at the visible frame, and at the latest tick.

**Fix.** Every 5 s the page surveys the whole landscape, and reads the edge's own cells where the fire is near. The warning shows from their first arrival on. That costs one coarse query of maxima in 5 s for each open map, until the edge is reached.

**Test.** `test_a_finished_fire_at_the_edge_is_described[edge]`.
