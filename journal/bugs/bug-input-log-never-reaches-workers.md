# Restarted workers and gateways are sent the input log again at every heartbeat

With 14 MiB of inputs, eight restarted workers behind 300 Mbit/s never rejoined. The leader queued the whole image for each heartbeat that
lacked it. At 128 MiB the link was reset, which dropped the copy that was under way. Found by the review of b246a04.

A link loses nothing unless it breaks. So the leader now remembers that it has sent a process more than 32 KiB, and sends it only what
follows, until it has caught up, has restarted, or its link has broken. A restart no longer broadcasts an image of over 512 KiB. Each worker
is sent what it lacks instead, which for a survivor is a few entries.

`LargeLog.RestartedWorkersAreSentItOnceEach` and `LargeLog.ARestartedGatewayIsSentItOnceAndAgainAfterABreak` show it. With real processes,
the eight workers were sent 120 MiB in all, and the run went on after 5 s.

With a large log, the leader's own link carries one copy for each new worker, without help from the tree.
