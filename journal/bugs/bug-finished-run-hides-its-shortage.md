# A finished run that could not load its last tick gave no reason

**How it showed.** In a simulated run, both workers were destroyed after the last tick was saved, and their one replacement was too small. Every query
got 503 from then on, and the status was `finished` with no reason, so nobody was told to add a worker. Found by a sweep of the simulator.

**Cause.** The status of a finished run did not look at what kept the next generation from starting.

**Fix.** It gives that as its reason. The simulated operator, who adds a worker only when the status asks for memory, now reads a finished run's reason too.

**Test.** `FinishedRun.SaysWhyItCannotLoadItsLastTickAgain` fails without the fix.

**Cost.** None.

**Since then.** It gives [every other reason](bug-finished-run-gives-no-reason.md) too.
