# Another user could take the port of a role that was down

**How it showed.** Between a worker's death and its restart, another user listened on its port. The worker could not start again.
Found by a developer, while fixing [another](bug-other-user-joins-up.md).

**Cause.** Only the HTTP port of `up`'s gateway was kept bound. The rest were reserved only against other tickgrid supervisors.

**Fix.** `up` and `node` keep every port of every role bound, metrics included, for as long as they live. The role shares it by
`SO_REUSEPORT`, which Linux allows only to the same user.

**Test.** `tests/cluster/test_kept_ports.py`.

**Cost.** The supervisor has two more descriptors for each role.

**Still open.** etcd 3.4 can neither share a port nor inherit one, so without TLS its own ports can still be taken while its member is down
(`tests/known_issues/test_insecure_etcd.py`). Under TLS, `node` and [`up`](bug-etcd-on-loopback.md) listen on them in its place. Doing so without TLS would let
anybody use up the supervisor's descriptors, and whoever can take the port can rewrite the log through it anyway.
