# A stop left a large input's parts in the log

**Found by** a model that read the fixes to large inputs.

**How it showed.** A `stop` came while gridded weather was being logged. The run ended with 25 of its 36 parts in the log, and the client got no answer.

**Cause.** The leader logs no input once a stop's tick is saved, even one that it has begun.

**Fix.** It goes on with an input whose first part is logged, and the run is stopped only when the last is witnessed. The save does not wait.
It gives up if a worker is lost, on an alarm, and when the whole cluster leaves, whose machines have little time. Putting the order itself off was not taken, since that would delay the save.

**Cost.** A stop may take as long as the rest of one input. SIGTERM to every `node` can still leave parts, as a leader's death can.

**Test.** `InputInPartsAtAStop.IsFinishedFirst`. `IsNotWaitedForOnceTheWorkersAreLost` guards the way out.
