# A finished run refused queries without a reason

**How it showed.** The status was `finished` with no reason while every query got 503: after the coordinators had restarted and no worker had come, while
the loading of the last tick stalled, and after workers had kept dying in it. Who found it was not recorded.

**Cause.** A finished run had a short list of reasons of its own.

**Fix.** Whenever its workers do not hold the last tick, it gives the reason that any other run would. A paused run names the worker that it waits for too.

**Tests.** The three of `FinishedRunThatCannotAnswer`.

**Cost.** None.
