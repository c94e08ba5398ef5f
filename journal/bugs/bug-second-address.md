# A name's second address was never tried if the first was silent

**Found by** a model that tested the operator's tools.

**How it showed.** Each name had two addresses, and IPv4 was dropped. etcd was never founded.

**Cause.** Five callers gave Asio's `async_connect` all the addresses under one deadline.

**Fix.** They share `net::dial`, which gives each address a head start of 100 ms and takes the first connection.

**Tests.** `EtcdEndpoint.ReachesTheSecondAddressOfANameIfTheFirstIsSilent`.

**Cost.** None while the first address answers within 100 ms.
