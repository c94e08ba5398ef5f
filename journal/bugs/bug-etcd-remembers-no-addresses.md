# etcd lost its quorum when connections broke while names did not resolve

**How it showed.** The machines went by host names, and the name server was down. The run went on until every connection was reset. It then halted with
"etcd does not answer, or has no quorum" until lookups worked again. Who found it was not recorded.

**Cause.** Our own processes remember the last address of each name. etcd dials its peers itself, and looks up the name each time.

**Fix.** etcd honours `HTTPS_PROXY`. If any member goes by a name, each `node` gives its etcd a `MemberDialler`: a proxy on a loopback port, which takes only
the cluster's certificate, dials through `Resolver`, and passes on etcd's own TLS. Addresses in the members' URLs would have been simpler, but etcd keeps those
in its log, so a machine could no longer change its address.

**Test.** `tests/faults/test_fault_names.py`, which fails without the fix.

**Cost.** What a member sends on connections that it has dialled passes through its `node`, as what it receives already did, and under a second layer of TLS.
Another user of the machine who floods that port from 127.0.0.1 could hold up that member's new connections, until [a later fix](bug-floods-shut-others-out.md). Clusters that go by addresses are unchanged.
An etcd of your own is not started by a `node`, and still needs the name server to connect again.

**Without TLS.** etcd then honours `HTTP_PROXY`, but would send an HTTP proxy the requests for all its peers on one connection. So the dialler speaks SOCKS there.
It can ask for no certificate, and so serves [only the `node`'s own user](bug-dialler-serves-strangers.md), and dials no port but that of etcd's peers. What a member sends on the connections that it has dialled now passes through its `node`
in such a cluster too. `tests/faults/test_fault_name_server.py` fails without it.

The supervisor's own calls [had the same fault](bug-lookups-were-forgotten.md).
