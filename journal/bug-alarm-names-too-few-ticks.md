# An alarm could name too few ticks as doubtful

**How it showed.** `test_fault_bad_memory.py` failed once. Both gateways said that ticks 99 to 110 might be wrong. The leader had sealed one more tick, and its alarm, which the log kept, said 99 to 111.

**Cause.** Each process ended the range at its own copy of the horizon, where the spin model uses etcd's. A gateway that had not yet seen the difference could have published a tick beyond another's range. None did in that run.

**Fix.** The alarm names only the first tick, and all from there on are in doubt. It is then the same wherever it is raised. We did not make gateways adopt the log's alarm, since their own would still be shown until then.

**Tests.** `tick_assembler_test.cpp` demands the open range. The fault test took the last doubtful tick from the alarm, and demanded that it be at most `runnable_tick`. It now takes the highest `runnable_tick` that was shown with the alarm.
A second reader, a model, found that slightly weaker, by the tick that the alarm used to leave out. By reading, it also saw that a gateway might raise its other alarm first, that a tick was published twice. We have not seen that happen.
