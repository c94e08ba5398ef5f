# A simulated cluster that was let go never came back

**Symptom.** After a change to the router, `simulate --replay 10036 --routed --only-replicas 1` made no progress.

**Cause.** Its faults removed all three stores and terminated every worker of the roster. The leader rightly took that for the end of the whole cluster, and let everybody go.
Real `node`s then exit, and somebody starts them again. The random simulations have no `node`, so the leader refused `resume` for ever. The router only changed which faults that seed drew.

**Choice.** Sparing the last store would have lost that case. So the simulation now starts every process again, but only if all stores were told to leave, and the leader has said that everybody may.
The run must then finish, with every input, within the old limit of its calm time. A cluster that is stuck before that word still fails.
