# A moved run dropped its raised ticks

Found by a model that tested the operator's tools. After `init` had raised `ticks`, a Slurm job on other nodes computed
nothing and exited with 0.

**Cause.** The job took the scenario from the snapshot.

**Fix.** It names the cluster's own copy.

**Test.** `test_a_slurm_job_on_other_nodes_keeps_the_raised_ticks`.
