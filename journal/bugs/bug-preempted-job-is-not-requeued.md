# A job that Slurm preempted with a grace time was never requeued

**How it showed.** Its nodes saved and exited with 0, and Slurm 22.05 called the job completed. Found by a model that read Slurm's source.

**Cause.** With a `GraceTime` only the tasks get SIGTERM, and the script requeued only after SIGUSR1.

**Fix.** It also requeues a running job that has a `PreemptTime`, unless the run has finished or was stopped.

**Test.** `test_a_job_that_is_preempted_with_a_grace_time_is_requeued`, in `make test-slurm`.

**Cost.** None.
