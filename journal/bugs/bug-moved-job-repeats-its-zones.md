# A Slurm job with zones failed when it moved

**Found by** a model that tested the fixes to `init`.

**How it showed.** A requeued job on other nodes exited with 2.

**Cause.** The job repeated `--zone`, which named its old nodes.

**Fix.** It leaves the zones out, as the manual says.

**Test.** `test_a_job_that_has_moved_does_not_repeat_the_zones_of_its_old_nodes`, which fails without the fix.

**Fewer nodes.** Such a job also repeated `--etcd`, `--lasting` and the other roles, and exited with 2, because `init --moved-from` handed on no role unless each machine had an heir.
Now the job never repeats them. Lasting machines stand in for those that have no heir, four members of etcd become three, and a `no_store` or `no_workers` that would leave too few is dropped.
The test is `test_a_job_that_gets_fewer_nodes_hands_on_the_roles_that_it_was_first_given`.
