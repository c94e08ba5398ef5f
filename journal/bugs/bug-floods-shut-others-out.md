# A flood shut out others who shared its address

**How it showed.** Another user of a machine who flooded a port from 127.0.0.1 used up the share of everybody there: etcd at its dialler, a proxy or a `node` at the gateway, Prometheus at the metrics.
That user could also pass for thousands of sources, by dialling from other addresses of the loopback. Found by a developer, by reading.

**Cause.** Only the links' ports and the gateway of `up` asked which user had dialled. The others went by the address.

**Fix.** `source_of`, which every port uses, makes each other user of the machine one source.

**Test.** `LocalUser.SharesItsSourceWithNoOtherUser`.

**Cost.** One question to the kernel for each connection from the same machine. Where the kernel names no user, all of those are one source.

**Still open** (`tests/known_issues/test_floods.py`). A flood from a client's own address on another machine, such as a proxy's, or from thousands of addresses, still shuts out its new connections.
A token comes after the handshake, which is the cost that must be bounded. Until then the two send the same bytes, so any bound refuses both alike.
Over 10,000 connections a second fill the kernel's queue before the process sees an address. Only a proxy or a firewall can help with these. No connection that has authenticated is ended.
The 100 MiB that unfinished handshakes may take is [the price of honest crowds](../bug-strangers-cost.md).
