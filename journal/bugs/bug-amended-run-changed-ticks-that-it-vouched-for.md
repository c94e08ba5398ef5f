# An amended run changed ticks that it vouched for

A model that tested the operator's tools found it. Ticks before `first_changed_tick` differed if `init --from amended` was given inputs or weather, or if another build began the run.

**Cause.** What named no tick was bound just after the old checkpoint, and the mark was copied as it stood. Without a checkpoint, the beginning named no build.

**Fix.** Such lines follow the old run's last tick, and any others lower the mark. The beginning names the build that amended, and another is refused unless it is forced.

**Cost.** A run that is amended at rest must begin with the same build, even if the next has the same model. After `up --force-upgrade` in the same folder, only `builds` tells that the earlier ticks may differ.

**Tests.** `test_inputs_that_are_given_with_an_amended_snapshot_count_as_changes`, `test_no_other_build_computes_the_past_of_an_amended_run_unasked`.
