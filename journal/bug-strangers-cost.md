# A stranger could fill a process's memory, or stall the ticks

**How it showed.** With no credentials, four requests of endless short headers took a gateway from 14 to 1,200 MiB, and did the like at a
worker's metrics port. 4,000 unfinished ClientHellos took a worker of 256 MiB to 662 MiB. 200 connections with 190 certificates each stopped
the ticks for 5 to 7 s. With `open_metrics`, etcd served anybody with no limit at all. Found by the review of b246a04.

**The cause.** Strangers were bounded in number and age, but not in bytes, and were charged a fixed price and not what they cost. Beast applies
its limit on headers to each piece, and OpenSSL sets aside whatever a ClientHello announces.

**The fix.** Every port holds a stranger to an `Intake`: 64 KiB, a hello of 8 KiB and a short chain. Every port charges the thread's real
processor time, the links in `Inbound` and the rest through a `TolledSocket`. A links' port keeps no TLS state for a silent connection, keeps
only so many handshakes, and gives unknown addresses half of its thread. The gateway feeds its parser itself, and the metrics ports parse nothing. `node`
serves a copy of etcd's metrics. The gateway offers the same three groups as the links. [limits-and-timeouts.md](../docs/reference/limits-and-timeouts.md) lists every port and route.

Under 4,000 unfinished handshakes from eight addresses, a worker then grew by 10 MiB, and a gateway and a `node` by about 95 MiB each. The ticks kept their pace.
etcd's own ports on loopback had no guard against the machine's users until [a later fix](bugs/bug-etcd-on-loopback.md).

**Honest crowds.** At first every links' port kept 192 handshakes, and members that dialled together pushed each other out. 3,000 links to one store
needed 5,250 tries and 10.4 s, where they had needed 3,000 and 3.6 s. Coordinators, stores and gateways, which every worker dials, now keep 2,048.
By the worker's figure, a stranger can then make one of those grow by about 100 MiB. `tests/cluster/test_crowded_ports.py` shows it.

**The tests.** `tests/cluster/test_bounds.py`, which reads that list, and `tests/unit/io/toll_test.cpp`.

**The cost.** A request may have 128 headers and 64 parameters. A member's chain may be 6 KiB longer than the certificate of the port that it dials.
The gateway keeps no cache of TLS sessions. With `open_metrics`, offset 1007 is taken on loopback, and offset 1004 no longer answers `/health`.
