# A thawed aggregator showed a new leader a dead worker (K69)

**Found by** the simulator.

**How it showed.** A large cluster rolled back once more when a frozen store thawed.

**Cause.** The store passed on, as new, the heartbeats that had lain in its sockets. A new leader cannot tell which of two processes is the older.

**Fix.** An aggregator that has not run for as long as a worker may be silent drops what it holds, and what it reads in the next quarter of a second. The senders have turned elsewhere by then.

**Test.** `Aggregator.PassesOnNothingThatHasLainInItWhileItWasFrozen`.
