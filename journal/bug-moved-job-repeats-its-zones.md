# A Slurm job with zones failed when it moved

**Found by** a model that tested the fixes to `init`.

**How it showed.** A requeued job on other nodes exited with 2.

**Cause.** The job repeated `--zone`, which named its old nodes.

**Fix.** It leaves the zones out, as the manual says. A job that gets fewer nodes still repeats the options for roles, and is refused if they name a node that it lacks.

**Test.** `test_a_job_that_has_moved_does_not_repeat_the_zones_of_its_old_nodes`, which fails without the fix.
