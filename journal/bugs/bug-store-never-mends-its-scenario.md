# A running store never mended its copy of the scenario

**Found by** a model that tested the operator's tools.

**How it showed.** After a bit had flipped in `scenario-scenario.toml`, `verify` said NOT SOUND until the store restarted. It said `sound` though every `scenario-fingerprint` was gone, and read no file of a store without the pages.

**Cause.** The copy was written once, at the start. `verify` gave up at the first missing file.

**Fix.** The store compares its files every 30 s, or less often if that takes over 0.6 s. `verify` names each file of an incomplete copy that is missing or differs.

**Test.** `test_a_running_store_mends_its_scenario` and `test_a_store_that_has_lost_its_scenarios_fingerprint_is_named`. Both fail without the fix.

**Cost.** At most a fiftieth of a core in each lasting store.
