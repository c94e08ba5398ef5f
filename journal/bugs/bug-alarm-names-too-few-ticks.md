# An alarm could name too few ticks as doubtful

**How it showed.** `test_fault_bad_memory.py` failed once. Both gateways said that ticks 99 to 110 might be wrong. The leader had sealed one more tick, and its alarm, which the log kept, said 99 to 111.

**Cause.** Each process ended the range at its own copy of the horizon, where the spin model uses etcd's. A gateway that had not yet seen the difference could have published a tick beyond another's range. None did in that run.

**Fix.** The alarm names only the first tick, and all from there on are in doubt. It is then the same wherever it is raised. We did not make gateways adopt the log's alarm, since their own would still be shown until then.

**Tests.** `tick_assembler_test.cpp` demands the open range. The fault test took the last doubtful tick from the alarm, and demanded that it be at most `runnable_tick`. A second reader, a model, found its next form weaker by a tick. It now excuses only the ticks up to each gateway's halt, and demands that those be runnable there.

## The wrong alarm could ring first

That reader also saw a race, which we never met on real processes, and `differing_replicas_test.cpp` reproduces. The leader and a gateway each take a tick from the first replica that they hear. If the leader's record overtook the last report,
the gateway said only that the tick was "published twice", stopped listening, and never named the shard.

A gateway now compares a tick of the present generation with the reports and with the log, as the spin model always did, and no longer with the leader's early copy. If the second report reaches nobody, the alarm comes when the tick is recorded.
Letting the better alarm replace the first was not built, since the leader would have to do that too, and clients would see two.
