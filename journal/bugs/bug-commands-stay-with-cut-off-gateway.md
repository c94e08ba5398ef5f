# The commands stayed with a gateway that was cut off

**How it showed.** With the first gateway cut off from the coordinators and the second well, `tickgrid save` kept asking the
first. Found by the review of b246a04.

**Cause.** The commands and `node` moved on only after no answer at all.

**Fix.** They also move on after a 503, or a status with no leader, and return the best answer that they got. Before an order
they look for a gateway that hears the leader, because one that does not holds a save for a minute.

**Test.** `tests/cluster/test_next_gateway.py`.

**Cost.** With several gateways, one more request before each order. While there is no leader, each poll asks every gateway.
