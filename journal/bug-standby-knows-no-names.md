# No standby could take over while names did not resolve

**How it showed.** The name server stopped answering, and the run went on, since every process remembered its peers' addresses. Then the leader was
killed. A standby won the election, but no tick followed.

**Cause.** A standby dials no worker and no store until it leads, so it had no address to remember.

**Fix.** When a member of the cluster has passed the greeting, the address that it dialled from stands in for its name until a lookup succeeds. Workers,
stores and gateways call on every coordinator when they seek a leader, so the new one can answer them.

**Test.** `LinksTest.AMemberThatHasCalledIsReachedThoughItsNameDoesNotResolve`, which fails without the fix, and `resolver_test.cpp`.

**Cost.** None while names resolve. Two processes of which neither has ever resolved the other's name still need the name server.
