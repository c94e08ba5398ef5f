# A worker that could not reach the stores halted the next recovery

**How it showed.** A spare that could not reach the stores went unnoticed. When another worker died, the rollback gave the spare a part of
the saved tick to load. The run halted for as long as that link was bad, with sound spares idle, and the reason pointed at the stores.
Found by the outside audit and by the review of b246a04.

**Cause.** Only a failed upload got a worker evicted. One that was stuck in loading merely asked for its orders again.

**Fix.** Each heartbeat says whose data the worker is waiting for, and counts what has come. `Blockage` times the waits in which nothing comes.
After 25 s the leader evicts the worker, with the others on its machine if the rest can do without them, and begins a new generation. No worker is
blamed if most are stuck, or if some chunk has no store that is up and keeping up.

**Tests.** Transcript 40 fails without the fix. Transcript 42 checks that silent stores get nobody evicted. `test_some_links_fail_while_the_rest_work` used to
accept any halt. It now demands that the saving goes on, and has a rollback during a cut.

**Cost.** A second rollback, after 25 s. A heartbeat is a few bytes longer.

## While leaders change

With coordinators frozen at random for 0.8 s, a rollback during such a cut had not ended after two minutes and 18 takeovers. No term lasted 25 s.
The waits are in `BlockedWorkers`, which is part of the `Leader` and ends with its term. A heartbeat says what its worker waits for, but not for how long, so each leader counted from nothing.

In the simulator, one leader evicts the worker after 25.5 s. With a takeover every 15 s, nobody had after three minutes: `Blame.AWorkerThatCannotLoadIsEvictedThoughLeadersChange`.

A standby hears the same heartbeats, so its `FailureDetector` now times each worker's standstill, and nothing more is sent. A new leader starts from that, for chunks and for frames.
It takes over at most 16 s, since it needs the other 9 to probe the stores. So terms of under 9 s still evict nobody. Waits for the leader itself begin anew, since the way to it is new.

## Terms of under 9 s

A wait for chunks that has outlasted the worker's turn by another 25 s is now taken over whole. The new leader has not probed the stores, so it blames nobody, and only tries other workers.
`Blame.AWorkerThatCannotLoadLosesItsTurnThoughNoLeaderLastsLongEnoughToProbeTheStores` has terms of 5 and 8 s, and fails without this.

With terms of 3 s the recovery ends too, after 100 s. But the worker is then given tiles again, and nothing is saved. That is an expected failure in `test_simulated.py`.

## Logging a worker's eviction

A single worker's eviction is now in the log, as a machine's is, so that a new leader gives it no tiles until a probe gets through. `ANewLeaderKeepsOutAWorkerThatCannotReachTheStoresAndNotItsMachine` shows that.

It was not enough for terms of 3 s. A leader evicts a writer only once it has seen the stores take its own probe, and in that scenario one leader of 25 got so far, just as it was deposed.
The probe's evidence would have to outlast a term too.

A tester of that change found that a worker which restarted together with the leader inherited the eviction. One that has heard no leader is now let be.
