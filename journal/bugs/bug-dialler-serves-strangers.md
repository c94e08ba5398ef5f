# Another user could use up a `node`'s descriptors through etcd's dialler

**How it showed.** In an `--insecure` cluster that goes by host names, another user of a machine opened 2,024 tunnels through the SOCKS port of its `node`, which then had none of its 4,096 descriptors left.
That user could also have any name looked up, and reach the port of etcd's peers on any host as the `node`'s user. The port is on loopback, so no other machine could. Found by a second reader.

**Cause.** A connection is bounded only until it has shown the cluster's certificate. Without TLS, [the dialler](bug-etcd-remembers-no-addresses.md) took every connection for a member's.

**Fix.** It asks the kernel which user made the connection, as the gateway of `up` does, and closes any other user's at once. A bound on the tunnels would have let a stranger take etcd's share of them.

At first a stranger was still served if its socket was bound to the loopback device, since the kernel did not find that. Found by a tester of this fix.
A connection of no known user is now served only if the kernel cannot describe the dialler's own end of it either.

That left a sandbox whose kernel names no user, where the dialler served anybody. So the question to the kernel has given way to a random SOCKS password, which etcd gets in its environment.

**Test.** `InsecureDialler.ServesNobodyElse`.

**Cost.** One more round trip on loopback for each connection.
