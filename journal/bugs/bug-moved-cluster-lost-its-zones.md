# A moved cluster lost its zones and its etcd's credentials

A model that tested amending found it. Three pairs of replicas then shared a rack. With an external etcd, the new `node`s could not start. `--tick-ms` was ignored after `--follow-clock`.

**Cause.** `--moved-from` cleared the zones, copied only the cluster's own credentials, and kept a setting whose rival was given.

**Fix.** Machines keep their zones, and a newcomer without one is refused unless `--zone none` is given. Credentials with a relative path are copied. `--tick-ms` clears the clock.

**Cost.** A script that moves a cluster with zones to other machines must say `--zone`. Slurm's does.

**Tests.** `test_amended_cluster.py`.
