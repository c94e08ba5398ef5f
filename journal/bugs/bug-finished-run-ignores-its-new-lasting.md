# A finished run lost its saved tick after a change of `lasting`

**Found by** a model that tested the core, with no fault. Twelve machines had finished a run. `lasting` was set to three of them, and the nodes were restarted.
All said that the run was saved and exited 0, while three chunks were only on the other nine.

**Cause.** An ending asked only whether the saved tick was held, and counted by the log's list of lasting stores. The log follows the stores' word afterwards, one store at a time, and the copies follow the log.

**Fix.** A run finishes, stops or lets its cluster leave only once the log has no such change left to make, and no chunk is held only by machines that are not lasting. That covers archives and kept checkpoints too.
A change that the log cannot make, because too few lasting stores would be left, is not waited for.

A model that attacked the fix filled one of the three disks. The log then keeps one of the nine as lasting, and its copies counted. A store now counts as lasting only if its own word agrees.

**Cost.** Such an ending takes as long as the copies do.

**Test.** `Custody.ARunEndsOnlyOnceItNeedsNoStoreThatHasCeasedToBeLasting`.
