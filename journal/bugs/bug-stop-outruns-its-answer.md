# `tickgrid stop` failed with "end of stream", though the run had stopped

**How it showed.** On a busy machine, a full cluster exited before the stop was answered, in two runs of three. Found by a tester of the fix for full clusters.

**Cause.** A run that was at rest already counted as stopped as soon as the intent was logged. The answer also waits for the stores to witness it.

**Fix.** The run is not at rest while the leader owes an answer to a stop.

**Test.** Transcript 196. **Cost.** The processes exit one sync of the stores later.
