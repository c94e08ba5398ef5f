# One name that did not resolve held up every connection

**How it showed.** One of etcd's machines was lost, and each lookup of its name took 10 s to fail. A gateway that started again heard from no leader
in 50 s, and some runs halted with "etcd does not answer" while two members were well. Found by the review of b246a04.

**Cause.** All of a process's lookups shared Asio's one resolver thread, and each request to the lost member queued another.

**Fix.** `Resolver` has at most one lookup under way for each name, each on a thread of its own. A caller that has waited a second gets the last
addresses that the name had.

**Test.** `resolver_test.cpp`. It replaces the lookup, which the old code gave no way to do, so the failure was seen only on real processes with a silent name server.

**Cost.** A short-lived thread for each lookup. While a name server is down, a machine that has moved is dialled at its old address.
