# Another user of a machine could flood its member of etcd

**How it showed.** Under `node`, etcd listened on three ports on loopback. Any user of the machine could open as many connections there as
they liked, and etcd kept each for as long as its handshake was unfinished. Found by a developer, while fixing [another](../bug-strangers-cost.md).

**Cause.** The `node` guarded the ports that other machines reach, and took loopback for private.

**Fix.** Under TLS etcd has no port at all. It listens on Unix sockets in a folder that only the owner can enter, and the `node` passes on the members'
connections and a copy of the metrics. The sockets are reached through `/proc/self/fd`, so the folder's path may be of any length.
After a crash etcd does not replace the socket for its clients, so the supervisor removes that before each start.
A member whose sockets had been deleted ran on where nobody could connect to it, so it is now started again
(`test_a_member_whose_sockets_are_deleted_makes_them_again`).

**Tests.** `test_etcd_itself_is_out_of_the_reach_of_the_machines_other_users`, and `test_bounds.py`, which compares the ports with their list.

**Cost.** The ports at offsets 7, 8 and 1007 are gone, and 1004 serves `/metrics` alone, without etcd's `/health`. The data folder must be on a file system that
can hold sockets, and a program that copies it must allow for them. This was run only with etcd 3.4.23. etcd dials its own socket for the JSON
interface, in a form that the gRPC library of some releases of 3.5 may refuse.

**Under `up`** the members had ports for clients and metrics for longer, since the same guard would have made every write wait for `up` itself, which can be paused without stopping the run.
Now they have only sockets there too, in `etcd/`. The coordinators, the supervisor and the commands that read the log dial those. `up` guards and keeps the ports that
`processes.json` lists, for other tools, so these do not answer while it is paused. That costs it six threads. `tests/cluster/test_etcd_access.py` and `test_kept_ports.py` fail without it.

**With `--insecure`** the clients' port stayed etcd's own for longer. We tried to keep it, while the member is down, with a socket that is bound and does not listen.
With `SO_REUSEADDR` both etcd and another user can bind beside that, and etcd 3.4 cannot set `SO_REUSEPORT`.
Now the process that guards the peers' port guards the clients' too, and shares both with the `node`, which keeps them. No connection can prove itself there, so each counts against its source
for as long as it lasts, and in a full table the source with the most loses its oldest. etcd is sent nothing until a first head of at most 16 KiB is whole.
That costs each request one more hop. Whoever can connect may still send etcd valid requests, as that option says. `tests/cluster/test_insecure_etcd.py` fails without the fix.

**What that broke.** Found by a tester of the fix. Each guarded port could hold a quarter of the supervisor's descriptors, and `up` now had six. With a hard limit of 4,096 a stranger
used them all up, and the next scrape of etcd's metrics aborted `up`. Each port now holds at most a sixteenth, and such a scrape is answered with 503.
`tests/cluster/test_shortages.py` has a test for each, and both fail without the fix.
