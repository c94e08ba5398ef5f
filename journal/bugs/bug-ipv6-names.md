# Machines whose names had only IPv6 addresses never started

**How it showed.** Every `node` waited for etcd, and nothing said why. Found by a model that tested large clusters.

**Cause.** A `node` listened for IPv6 only if its name was itself such an address.

**Fix.** A machine that goes by a host name listens for both families, if its kernel has both. Its own idea of its name would be no guide, since that often leads to loopback.
A connection's ends are read through `near_end` and `far_end`, so that one of IPv4 is still taken for that.

**Test.** `test_names_may_have_only_ipv6_addresses`.

**Cost.** A firewall must cover IPv6 too.
