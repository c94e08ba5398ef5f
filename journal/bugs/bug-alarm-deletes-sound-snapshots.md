# After a forced upgrade, a late alarm deleted every sound snapshot

**Found by** a model that tested the operator's tools. No release had it.

**How it showed.** A run was forced to a new build at tick 24, and an alarm doubted its saved tick 67. No checkpoint was left, so it withdrew all from tick 0, and removed the automatic snapshots of ticks 23 and 47.
If the models differ, those were the only copies of the run's true state. The run then refused every amendment too.

**Cause.** A replay from tick 0 cannot repeat the old model's ticks, so [the withdrawal](bug-doubted-tick-is-handed-on.md) took their records too. It noted only that lower tick, which its readers took for the first in doubt.

**Fix.** The log notes both: a `forced` build from the tick at which the replay begins, and `recomputed` from the first in doubt. Only the second removes snapshots.
The status says that a restart replaces more, and that a new run from a snapshot would keep it. Only the last forced build now counts against an amendment, or a later withdrawal.

**Test.** `Withdrawal.DoubtsNoneOfTheTicksThatItOnlyReplaces`.
