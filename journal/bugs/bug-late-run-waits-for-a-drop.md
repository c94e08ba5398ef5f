# A run that was behind waited for two replicas to be dropped (K85)

**Found by** [the spin model](../spin-model.md).

**How it showed.** One replica on each side died just after telling its partner that it had finished. The ticks then waited up to 2.5 s, against guarantee 31.

**Cause.** A replica whose partner lacked the frames too never asked for them while the run was behind, since [such requests had once flooded a slow run](../replicas.md).

**Fix.** It asks there too, but first waits as much longer as its last tick took. The usual waits of a slow run are parts of its ticks, and so are shorter.

**Test.** `Replicas.HideLossesOnBothSidesJustAfterTheyHaveFinishedInARunThatIsBehind` fails without the fix.
