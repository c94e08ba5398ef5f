# Machines without workers left before the save that the others needed them for

**How it showed.** SIGTERM went to every process, as under Slurm, so the coordinators restarted. The machines with etcd, but with no
workers and no store, said "drained" and exited after 2 s. Nothing was saved, and the others exited 1. Found by the review of b246a04.

**Cause.** A status without a leader lists no workers, so it did not show that all of them were leaving.

**Fix.** A machine without a store leaves only on a status that has a leader, or once there has been none for 10 s.

**Test.** `test_heads_stay_for_the_save_when_every_process_gets_sigterm` in `tests/cluster/test_endings.py`.

**Cost.** Without a leader or a gateway, such a machine takes 10 s to leave, and not 2 s.
