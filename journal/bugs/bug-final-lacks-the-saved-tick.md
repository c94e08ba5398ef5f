# After SIGTERM to every node, `final` was older than the saved tick

**How it showed.** A `save` was confirmed for tick 103, and `final` was of tick 63. Under Slurm the next job began at tick 71, though 121 had been saved.
Found by a model that tested the operator's tools.

**Cause.** Each `node` decided by itself that the run was saved, wrote the snapshot, and stayed for 5 s. Nothing brought the run to rest meanwhile.

**Fix.** The leader alone decides (`leader_ending.cpp`). While every worker leaves and too few stores stay, it seals no more. It says `everybody` once the last sealed tick
is saved and held, and every logged input is witnessed. An input whose vetting outlasts that save is not logged. The status carries the same word as the answer to the roles,
so a `node` no longer asks for a save or works out whether one is enough. A snapshot is final only if it is of the tick that the leader has named.

We did not log a stop for this. A stop stands until somebody lifts it, whereas this rest must end by itself when a machine joins or comes back.

**Tests.** The first and third of `tests/cluster/test_final_snapshots.py`, and the simulated `Nodes`, which compare each node's snapshot with the last published tick.

**Cost.** The end waits for the sealed ticks, as a `stop` does. The status has the new members `ending` and `leavers`.
