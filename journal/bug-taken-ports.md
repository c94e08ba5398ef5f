# Another user could take the port of a role that was down

**How it showed.** Between a worker's death and its restart, another user listened on its port. The worker could not start again.
Found by a developer, while fixing [another](bug-other-user-joins-up.md).

**Cause.** Only the HTTP port of `up`'s gateway was kept bound. The rest were reserved only against other tickgrid supervisors.

**Fix.** `up` and `node` keep every port of every role bound, metrics included, for as long as they live. The role shares it by
`SO_REUSEPORT`, which Linux allows only to the same user.

**Test.** `tests/cluster/test_kept_ports.py`.

**Cost.** The supervisor has two more descriptors for each role.

**etcd** 3.4 can neither share a port nor inherit one, so [a guard listens in its place](bugs/bug-etcd-on-loopback.md).
