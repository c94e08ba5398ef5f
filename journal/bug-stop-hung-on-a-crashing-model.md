# A stop never ended a run whose model crashes

**How it showed.** A model that tested users' own models made `step` abort in tick 30. The run halted after five rollbacks. `tickgrid stop` then got 503 for good, and ticks 0 to 29 were never saved.

**The cause.** A stop has to reach every sealed tick, and those included the one that crashes.

**The fix.** A run that is ending does not wait out the halt. It tries the tick once more, since the five failures may have been unrelated. Leaving workers skip that try, as nobody would restart them.
Then it seals only the recorded ticks, saves the last, and ends there. If that replay fails three times, it ends on the tick that is saved.

**What is left.** The log still owes the sealed ticks, since it cannot prove that nobody saw them. So `upgrade` treats the run as one that was not stopped. An input that is bound to such a tick stays in the log, and has not been applied in `final`.

**The tests.** Transcripts 430 and 431.
