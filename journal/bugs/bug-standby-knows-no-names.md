# No standby could take over while names did not resolve

**How it showed.** The name server stopped answering, and the run went on, since every process remembered its peers' addresses. Then the leader was
killed. A standby won the election, but no tick followed. Who found it was not recorded.

**Cause.** A standby dials no worker and no store until it leads, so it had no address to remember.

**Fix.** When a member of the cluster has passed the greeting, the address that it dialled from stands in for its name until a lookup succeeds. Workers,
stores and gateways call on every coordinator when they seek a leader, so the new one can answer them.
A dial that has such an address waits 100 ms for the lookup. It used to wait a second, which stretched a takeover to 2.2 s while the name server was silent.

**Test.** `LinksTest.AMemberThatHasCalledIsReachedThoughItsNameDoesNotResolve`, which fails without the fix, and `resolver_test.cpp`.

**Cost.** None while names resolve. Two processes of which neither has ever resolved the other's name still need the name server.

**A call need not come from where its member listens.** It may have passed a proxy, or left by another of its machine's addresses. If another member listened
on the same port there, it got the messages, for as long as the link lasted. So on a link to such an address, messages wait until the answer to the greeting
has named the right member. `LinksTest.AnotherMemberAtTheAddressThatACallCameFromGetsNothing` shows it.
