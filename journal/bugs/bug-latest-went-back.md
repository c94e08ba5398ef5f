# After an amendment, `latest` went back for ten minutes

**Found by** a model that read the fixes to amending.

**How it showed.** A run at tick 551 was amended at tick 70. `forecast --from latest --hours 1` then gave ticks 0 to 119.

**Cause.** The new run writes its first snapshot before it has caught up. Only an amendment's own snapshot knew that its present is the old run's last tick.

**Fix.** That holds for any snapshot of an amended run, unless an earlier tick was asked for. The run writes another as soon as it has saved that tick.

**Cost.** One more snapshot for each amendment, and a brief status each second until then.

**Test.** `test_latest_stands_for_the_old_runs_present_until_it_has_caught_up`.
