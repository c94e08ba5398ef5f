# A frozen helper held up a rebuild until it was dead (K70)

**Found by** trials of rebuilds.

**How it showed.** A worker froze while it helped to rebuild a lost shard. The ticks stood still for 3.1 s in the simulator.

**Cause.** Once a helper had answered its order, only its death ended the attempt. Nor was it ever suspected, unless the tick itself waited for it.

**Fix.** A helper that owes work and whose heartbeats have stopped is asked like any awaited worker. If it is silent, and there is an heir for it, it is rebuilt too. The gap is then about 1.1 s.

**Cost.** A helper that stalls for most of a second costs the attempt.

**Test.** `Rebuild.AHelperThatFreezesIsSoonLeftOutOfTheCrew` fails without the fix.
