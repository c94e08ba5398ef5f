# A slow name server held up a supervisor, and a takeover

**How it showed.** While the name server was silent, a member of etcd that died was started again 20 s late. And while lookups took 3 s, a takeover once took 2.15 s,
where 2 s are promised. Found by a second reader of an earlier fix, and the slow takeover by the outside audit.

**Cause.** Addresses were remembered for each `io_context`, and each of the supervisor's blocking calls makes its own. So every call waited out a whole lookup.
Where an address was remembered, every dial still gave the name server a second. A takeover can need two dials in a row, of the dead leader and of the new one, and the logs of a slow one show both waits.

**Fix.** A process remembers its lookups in one place, `Lookups`. The second is counted from the start of the lookup, so it is waited once and not by every caller,
and a name whose last lookup was slow gets 100 ms. A link waits only 100 ms in any case, and then tries the last address as
[a guess](bug-standby-knows-no-names.md), at which it sends nothing until the right member has answered. If another answers, that link no longer guesses so soon,
since its peer may go by an alias. A beacon now says whose it is, so that a member which has taken over another's address does not count twice.

**Test.** `tests/faults/test_fault_name_server.py`, which fails without the fix, and `resolver_test.cpp`.

**Cost.** A beacon's answer has one more line, so supervisors from before and after this change take each other for silent.
A link to a peer that is dialled by an alias breaks once if its lookup takes over 100 ms.
