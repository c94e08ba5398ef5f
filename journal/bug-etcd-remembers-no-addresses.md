# etcd lost its quorum when connections broke while names did not resolve

**How it showed.** The machines went by host names, and the name server was down. The run went on until every connection was reset. It then halted with
"etcd does not answer, or has no quorum" until lookups worked again.

**Cause.** Our own processes remember the last address of each name. etcd dials its peers itself, and looks up the name each time.

**Fix.** etcd honours `HTTPS_PROXY`. If any member goes by a name, each `node` gives its etcd a `MemberDialler`: a proxy on a loopback port, which takes only
the cluster's certificate, dials through `Resolver`, and passes on etcd's own TLS. Addresses in the members' URLs would have been simpler, but etcd keeps those
in its log, so a machine could no longer change its address.

**Test.** `tests/faults/test_fault_names.py`, which fails without the fix.

**Cost.** What a member sends on connections that it has dialled passes through its `node`, as what it receives already did, and under a second layer of TLS.
Another user of the machine who floods that port from 127.0.0.1 can hold up that member's new connections. Clusters that go by addresses are unchanged.
With `--insecure`, or an etcd of your own, etcd still needs the name server to connect again. `tests/known_issues/test_name_server.py` shows that.

**Still open.** The supervisor's own calls to the other members remember no address either. While the name server is silent it waits out a lookup for each,
so a member that died was started again 20 s late, and a second death in that time halted the run until then. The same file shows it. Remembering addresses for the
beacons alone would be worse: a supervisor that hears that another member waits, and cannot see the quorum, ends its own member's turn.
