# A stop never ended a run whose model crashes

**How it showed.** A model that tested users' own models made `step` abort in tick 30. The run halted after five rollbacks. `tickgrid stop` then got 503 for good, and ticks 0 to 29 were never saved.

**The cause.** A stop has to reach every sealed tick, and those included the one that crashes.

**The fix.** A run that is ending does not wait out the halt. It tries the tick once more, since the five failures may have been unrelated. Leaving workers skip that try, as nobody would restart them.
Then it seals only the recorded ticks, saves the last, and ends there. If that replay fails three times, it ends on the tick that is saved.

**What is left.** The log still owes the sealed ticks, since it cannot prove that nobody saw them. So `upgrade` treats the run as one that was not stopped. An input that is bound to such a tick stays in the log, and has not been applied in `final`.

**A published tick could still be given up.** The tick that "fails" is the first without a record. A gateway may have published it, while a crash in the next tick took its report to the leader, in each attempt.
So the last attempt now runs with no later tick sealed. If it succeeds, the count starts again for the next tick. An attempt that had later ticks sealed is never the last.

**The tests.** Transcripts 430 to 432.

## What cannot be done

A run gives up a tick only after it has failed by itself. A deterministic model that fails in it has never finished it, so nobody has published it. The earlier ticks have been computed before, so their replay succeeds.
So `stop` ends on the last tick that exists, and no published tick is later.

If the replay crashes too, the model is not deterministic, or its workers are being killed. A tick's state is only in the workers' memory until it is saved, and the crash has taken that.
The one way to get it back is to run the model. To avoid that, every tick would have to be saved before it is published.

An input that is bound to the failing tick, or a later one, acts only when the model computes that tick. It cannot be bound again to an earlier one, since those are published.

A `node` that is leaving restarts no worker, so SIGTERM [saves first, and tries the tick afterwards](bug-sigterm-gives-up-a-published-tick.md).
