# Containers

**Problem.** A model that tried the product as a platform engineer would met three failures.

| trigger | result | cause | now |
| --- | --- | --- | --- |
| `ulimit -v` of 8 GiB | etcd was started again for ever, and nothing said why | It maps 10 GiB. | It maps 3 GiB, and a child's fatal line is quoted. |
| a quota of 2 cores, in version 1 of control groups | 12 threads | Only `cpu.max` was read, and a controller was not found if it shared its mount. | Both versions are read, with `memory.high`, `ulimit -v` and `ulimit -d`. |
| a Kubernetes volume | It was refused, with advice that a pod cannot follow. | The volume is root's, and its group may write. | `TICKGRID_TRUSTED_VOLUMES` |

**A wrong guess.** We first gave etcd `--quota-backend-bytes` of 2 GiB, its default. It takes just that number to mean that it was not told, and still maps 10 GiB. So it gets 1 MiB more.

**The volume.** We did not try to detect a container, since a volume may be shared with strangers there too. An option would have to be repeated for every command, and passed to each role, so it is a
variable. It covers all that is beneath the volume, because the kubelet may make every folder writable by the group at each mount. It does not excuse another owner.

**Limits that are not read.** `pids.max` and `ulimit -u` size nothing of ours. A child that they stop says so, and is quoted.

**What was tested.** No container engine was at hand. `test_containers.py` runs the manifest's commands as its user, on folders with the modes of a volume, stops them, sets the modes as the kubelet would, and resumes.
Its pods have loopback addresses for names. Nothing has tested the Containerfile, the manifest's other fields, or names from Kubernetes's name server. The control groups are mocks.
