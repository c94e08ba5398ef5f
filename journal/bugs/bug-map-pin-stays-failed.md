# A pinned place kept its error on a run at rest

**Found by** a model that tested the map in a browser.

**How it showed.** "Failed to fetch" stayed after the network was back.

**Cause.** Only a new frame asked again.

**Fix.** The pin retries until it is answered or moved.

**Test.** `test_a_finished_fire_at_the_edge_is_described[pin_in_a_cut]`.
