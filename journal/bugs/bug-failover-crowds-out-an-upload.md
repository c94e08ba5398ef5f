# Failing over crowded out a slow upload

**Found by** a model that tested the clients and gateways.

**How it showed.** On 1 Mbit/s, an observation of 4 MB went to all three gateways at once, and none took it.

**Cause.** Probes queued behind the client's own upload, and a missed probe was taken for a dead gateway.

**Fix.** A request goes to another gateway only if that answers a probe in half the time that the first has missed. If all miss it, the time doubles. Counting moving bytes was considered, but the kernel's buffers hide them for seconds. A failover takes longer on a distant link: 1.5 s for 0.6 if a request takes 0.15 s, and 6.3 s for 0.9 if it takes 0.45 s.

**Test.** `test_an_input_is_not_sent_to_every_gateway_because_the_link_is_slow`, in `tests/cluster/test_python_client.py`.
