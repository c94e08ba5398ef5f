# A tick stream that could not be served stayed alive for ever

**How it showed.** A stream from a tick whose archive no store could give got 200, and then only keep-alive comments. So did a stream at a gateway that
was cut off, and its client never turned to the gateway that was well. Found by the outside audit and by the review of b246a04.

**The cause.** The stream began before it had a tick, and took every refusal as a reason to wait.

**The fix.** A stream that has nothing to send, and a reason why nothing will come, gets 503 if it has not begun, and is broken off if it has. The
reasons are no leader, an alarm, and an archive that cannot be had. Ticks that the gateway holds are still served.

**The tests.** `tests/cluster/test_streams.py`.

**The cost.** A client must connect again after 2.5 s without a leader. The headers of a stream of archived ticks wait for the first, for up to 10 s.
