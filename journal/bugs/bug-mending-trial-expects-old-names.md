# The trial of mending failed on a crowded host

**Found by** CI. `test_running_stores_mend_damaged_files` waited in vain for three good copies of each chunk.

**Cause.** The trial was wrong. It held every store at a standstill while `verify` ran. If that took over 2.5 s, the leader missed them all,
and rightly saved the tick anew when they came back. The old files, whose names the trial awaited, were then deleted. A sleep of 4 s shows it.

**Fix.** The stores now mend the damage while they run undisturbed. `verify` then meets a second round of damage at a standstill. Both demands are unchanged, and it passes with the sleep.
