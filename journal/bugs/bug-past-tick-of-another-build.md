# A past tick of another model was continued unchecked

**Found by** a model that tested the operator's tools.

**How it showed.** `reference --from` and `up --from` mixed two models with no `--force-upgrade`, in two ways. The snapshot was of a tick before a forced upgrade. Or it was made with `--tick` one step after a kept checkpoint, and that step happened to agree.

**Cause.** `was_forced` did not look at the tick from which the forced build took over. `TickReader` called this build verified after a replay from another build's checkpoint.

**Fix.** A forced upgrade covers only the tick at which it was forced, and later ones. Only a replay from tick 0 verifies a build.

**Test.** `tests/cluster/test_past_ticks_of_other_builds.py`.
