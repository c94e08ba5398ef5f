# A worker that was cut from the other workers halted the run

**How it showed.** One worker's packets reached the leader and no other worker, or its large packets were lost. No relay could help, and the run
halted for as long as that lasted. Had the machine died, the run would have gone on within seconds. Found by the outside audit.

**Cause.** "Worker A does not hear worker B" was only reported.

**Fix.** The deadline that [a worker which cannot load](bugs/bug-worker-cannot-load.md) has applies here too. A path counts as silent only once its sender
has stepped the tick, so a long step is never blamed. The fault is laid at the end that has more silent paths. If both have as many, both are
left out, provided that the grid still fits. They return after 20 s, and after twice as long with each relapse.

**Tests.** Transcript 41 fails without the fix. The simulator now also bars a worker from the other workers for good, and demands progress.
The planted bug `no-resend` no longer hangs a run that can do without a worker. It is caught by `healthy` instead of `progress`, and still by transcript 10.

**Cost.** Such a cut costs 25 s and a rollback, and again at each relapse. The deadline is that long because relays have taken 14 s to get round
several cut paths, with no rollback. `slow_machines` has the new cause `workers_unreachable`.

## Measuring the cut

The 25 s and the relapses were a bug of their own (K62). The deadline waited for relays that could not exist, and a timer forgave the worker.

`PathTests` now measures it. Once frames are 2 s overdue, the leader sends probes through the chief suspects to the other machines' workers, and back.
A round counts only if the suspect has just echoed a probe of the same size to the leader, so neither a freeze nor a slow link looks like a cut.
If six rounds have tried every other worker in vain, no relay can help, and the run goes on without that one. It returns only once a probe gets through.
If the run is blocked again and has nobody else to turn to, the timer alone lets it return.

| one worker of six is cut off | before | after |
| --- | --- | --- |
| the first gap | 25 s | under 8 s |
| the longest gap in the next 900 ticks | 25 s | under 1 s |

We did not shorten the deadline, since guarantee 23 needs it for cuts that relays can get round. A path that carries the probes of 2 KiB but loses frames still gets the 25 s.

**Cost.** There is a new message, `PathProbe`. The checker `late-worker` allows two between heartbeats on each path, and one echo of each.

**Test.** `CutPaths.ToAllOtherWorkersCostOneShortHaltAndTheWorkerReturnsOnceTheyHeal`.

**Expected failures.** `KnownIssue.APathThatCarriesProbesButNoFramesCostsOneShortHalt` and `KnownIssue.PathsThatAreCutOneWayUnderTheRouterCostOneShortHalt` halt for 25 s, against 8 s.
In the second, a machine is cut from three of the other five, and it passes without the router. Our first attempt cut it from all five, which the probes find within 8 s.
