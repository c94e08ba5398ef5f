# Another user of a machine could flood its member of etcd

**How it showed.** Under `node`, etcd listened on three ports on loopback. Any user of the machine could open as many connections there as
they liked, and etcd kept each for as long as its handshake was unfinished.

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

**Still open** (`tests/known_issues/test_etcd_on_loopback.py`). Under `up` the members still have ports for clients and metrics. The same guard there would make
every write wait for `up` itself, which today can be paused without stopping the run. The coordinators would have to dial the sockets themselves, and that
has not been tried.
