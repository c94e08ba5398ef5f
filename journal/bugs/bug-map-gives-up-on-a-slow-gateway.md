# The map showed an order as refused while a slow gateway carried it out

**Found by** a run of CI, in which a sync took 5.14 s. In `test_the_page_leaves_a_gateway_that_hears_no_leader` the page said "no leader is heard", and the log shows that the run then resumed.

**Cause.** The order waited for etcd at the sound gateway. While a request waits, the page probes its gateway, and asks the next one too if a probe takes 200 ms.
That one was cut off, and its 503 ended the request. The page kept waiting only if the others were unreachable.
And an order that went to the cut-off gateway first was never passed on, though its `after` makes that safe.

**Proof.** With etcd frozen for 5.1 s, the old page passed. With the sound gateway also frozen for 0.5 s of those, it failed as in CI, and the run resumed. The new page passed both. Each ran once.
So the stall only gave some twenty probes the chance to be late. The logs do not say what delayed one in CI. The browser's profile was on the stalled disk too.

**Fix.** One rule says which answer is final, whichever gateway gives it: one below 500, or any answer to a request that is not safe to repeat. An order with `after` is safe to repeat.

**Test.** `test_an_order_that_one_gateway_cannot_take_is_left_to_the_other`. Both cases failed without the fix.

**Cost.** If one gateway is frozen and the other hears no leader, an order's failure shows only when the request times out, after 130 s. The banner says meanwhile that the run has halted.
