# A damaged `scenario-ticks` passed `verify`, and the rescued run ended early

**Found by** a model that tested the stores.

**Cause.** That file is outside the fingerprint, which was all that `verify` compared. A copy that lacked a file was passed over.

**Fix.** `verify` names both. A rescue takes the copy with the most ticks, since a run only gets longer.

**Test.** `test_a_store_whose_scenario_has_too_few_ticks_is_named_and_not_rescued_from`.
