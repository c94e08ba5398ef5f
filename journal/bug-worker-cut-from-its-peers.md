# A worker that was cut from the other workers halted the run

**How it showed.** One worker's packets reached the leader and no other worker, or its large packets were lost. No relay could help, and the run
halted for as long as that lasted. Had the machine died, the run would have gone on within seconds. Found by the outside audit.

**Cause.** "Worker A does not hear worker B" was only reported.

**Fix.** The deadline that [a worker which cannot load](bug-worker-cannot-load.md) has applies here too. A path counts as silent only once its sender
has stepped the tick, so a long step is never blamed. The fault is laid at the end that has more silent paths. If both have as many, both are
left out, provided that the grid still fits. They return after 20 s, and after twice as long with each relapse.

**Tests.** Transcript 41 fails without the fix. The simulator now also bars a worker from the other workers for good, and demands progress.
The planted bug `no-resend` no longer hangs a run that can do without a worker. It is caught by `healthy` instead of `progress`, and still by transcript 10.

**Cost.** Such a cut costs 25 s and a rollback, and again at each relapse. The deadline is that long because relays have taken 14 s to get round
several cut paths, with no rollback. `slow_machines` has the new cause `workers_unreachable`.
