# An upgrade that was given up left a stale `final-RUN`

**Found by** a model that tested the operator's tools.

**How it showed.** A run of 1e806276 was started with a new build, and stopped without approving it. The old build went on, and took an input, which `final-RUN` then lacked.
At the next try, a node that saw this withdrew the sound `final` too.

**Cause.** The new build had made a link that the old one does not know, and so does not remove.

**Fix.** A build that is not the run's adds no link with the run's name. Those who wait for the snapshot take the shared link, if it leads to that run.

**Test.** `FinalReservation.ABuildThatAwaitsItsUpgradeAddsNoLinkThatTheOldOneWouldLeaveStale`.
