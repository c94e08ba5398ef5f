# The retry of a refused large input left its parts in the log

**Found by** a model that tested forecasts and their clients.

**How it showed.** The coordinators were restarted while gridded weather with a wrong date was on its way. The retry was refused, but 0.9 MB of its parts stayed in the log for good.

**Cause.** The gateway noted that the input had been rehearsed before any leader had answered, and sent the retry's parts without a rehearsal.

**Fix.** The gateway remembers nothing. [The leader asks for the parts](../inputs-in-parts.md) if it has no verdict, and logs none without a rehearsal.

**Cost.** One more round trip for each input in parts.

**Test.** `InputInParts.LeavesNothingIfItIsRefusedAfterALostAttempt`.
