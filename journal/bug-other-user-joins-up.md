# Any user of the machine could join or command a local run

**How it showed.** The user `nobody` sent the stores of an `up` one Keep, and they deleted every checkpoint while saves still
answered 200. The same user could stop the run through its gateway. Found by the review of b246a04.

**Cause.** The links had no credentials, and a listener tells its hello to whoever asks. The gateway took being on loopback for a token.

**Fix.** The links use mutual TLS, with the certificate that `up` already made for etcd. The gateway (`--owner-only`) asks the kernel
through `sock_diag` whose socket is at the other end of each connection, and answers 403 to all but its own user and root. The kernel
reports a closed socket as root's, so one without an inode counts as a stranger's. Other users share one allowance of connections, apart from
the owner's. `up` keeps the gateway's port bound, so that no other user can answer in its place while it is starting.

Another user could still use up the share that a links' port gives to 127.0.0.1, with handshakes that lead nowhere. A worker that had been
killed then stayed out of the run for as long as the flood lasted. So the links ask the kernel too, for each connection from their own
machine, and give the other users one share of their own.

**Tests.** `tests/cluster/test_other_users.py`; `tests/cluster/test_crowded_ports.py`; `tests/unit/io/local_user_test.cpp`.

**Cost.** Unpaced, with three workers on three cores of a busy machine, from the first tick to the last, three runs each:

| | plain links | TLS |
| --- | --- | --- |
| `tiny`, 200 ticks | 0.13, 0.16, 0.21 s | 0.14, 0.15, 0.22 s |
| `valleys-8m`, 420 ticks | 4.7, 4.9, 6.2 s | 4.8, 4.9, 5.3 s |

The difference is within the noise. Larger fires were not measured. Other users can no longer read a local run either, so a Prometheus that
runs as another user cannot read the gateway's `/metrics`. On a kernel without `inet_diag` the gateway of an `up` serves nobody.

Another user could still take a port of etcd's while its member was down, until [`up` came to listen on them itself](bugs/bug-etcd-on-loopback.md).
