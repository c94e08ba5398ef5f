# Spares that joined for a moment's load never left

**How it showed.** Two fault trials of [the work on replicas](../replicas-set-aside.md) waited in vain for eight shards to be in use. Spares had joined a tiny fire at
tick 17, probably because a stall was taken for work, and stayed for good. The same could fail `test_fault_spares.py` here on a busy machine.
Found by a developer, in those trials.

**Cause.** Workers leave when over twice as many are in use as help. But that number was never taken to be below the eight that are always used, so up
to sixteen stayed however small the fire was. Why they joined was [found later](bug-stalls-call-in-spares.md).

**Fix.** The roster is compared with what the load needs, and is then cut down to no fewer than eight.

**Test.** `BusyCluster.SparesThatJoinedForAPassingLoadLeaveAgain` fails without the fix.

**Cost.** A fire that dies down ships some tiles once more.
