# A restart of all the pods lifted a stop

**Found by** a model that read the fixes to the pace. A developer showed it on the real programs (script 624).

**How it showed.** A run under the Kubernetes manifest was stopped. Its pods died together, were started again, and the run went on with nobody's word.

**Cause.** [`--never-exit`](bug-kubernetes-undid-a-stop.md) held back only the `node`. The leader lifted a stop at any start from cold.

**Fix.** The `node` hands the option to its coordinator, as `--keep-stops`. The run then loads its saved tick and rests. A stop for which machines have exited is still lifted, since `resume` is refused after one.

**Test.** `test_a_restart_of_all_the_pods_lifts_no_stop`.

**Cost.** Pods that are scaled to 0 after a stop, and up again, need `resume`.
