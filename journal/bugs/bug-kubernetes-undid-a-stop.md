# Kubernetes undid a stop

**How it showed.** After `tickgrid stop` the manifest's nodes exited, were restarted, and lifted the stop. Found by a model that read the rules of a StatefulSet.

**Cause.** `--stay` kept a node only after the last tick.

**Fix.** The manifest says `--never-exit`. Such a node writes the final snapshot, stays until `resume`, and lifts no stop. `--stay` keeps its meaning, since scripts end such nodes with `stop`.

**Test.** `test_the_manifests_pods_outlast_a_stop`.

**Cost.** A manifest that was copied needs the new option.
