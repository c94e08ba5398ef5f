# A large input on a slow link deposed one leader after another

**Found by** a new test of [inputs in parts](../inputs-in-parts.md).

**How it showed.** A gateway sent 1.2 MB at 100 kB/s. There were 14 takeovers, and the input never arrived.

**Cause.** The gateway's heartbeats to the leader queued behind the input, and those to the standbys did not. A standby that hears more than the leader takes over, and the input then goes to it.

**Fix.** A coordinator counts a gateway as heard while a message of it is arriving.

**Cost.** None.

**Test.** `InputInParts.CrossesASlowLinkOnceThoughItIsRetried`.
