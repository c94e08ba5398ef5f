# An observation waited beyond its 8 s

**Found by** a model that checked clients' records. An observation without `erase` had its answer after 10 s, while a cluster started again.

**Cause.** The gateway first waited for one or two surveys of the run's cells, and only then began the command's 8 s. A large input also waited without any limit for the one thread that condenses them.

**Fix.** All these waits count towards one deadline. The time to receive and to condense the input itself does not. One that has not been sent to the leader by then gets a 503 which says that it is not applied.

**Cost.** In a burst of very large inputs the last get 503, where they waited.

**Test.** `GatewayFollows.WhatAnInputHasWaitedAlreadyCountsTowardsItsTimeout`. By hand, with the stores frozen and the worker frozen for 1.5 s, the 503 came after 9.5 s before, and after 8.0 s now. The wait for the thread has no test.
