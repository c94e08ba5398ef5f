# Spot machines waited for a snapshot that nobody wrote

**How it showed.** With `--snapshots`, the two machines that had all the workers got SIGTERM. They hung for 100 s, and exited with 1. Found by a model that tested the operator's tools.

**Cause.** A `node` took the leaving of all workers for the end of the run. The coordinators' machines, which write the snapshots, were staying.

**Fix.** A `node` awaits a snapshot only if [the leader says](bug-final-lacks-the-saved-tick.md) that the run is over. The coordinators' machines then write it, even if they stay.
If nobody is seen to write, the wait ends with the grace.

**Tests.** The second and third of `tests/cluster/test_final_snapshots.py`.
