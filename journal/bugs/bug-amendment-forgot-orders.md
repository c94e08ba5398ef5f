# An amendment forgot a stop, a scale or a drain

Two models that tested amending found it. `stop` exited with 0, and the amended run went on for good.

**Cause.** The stop merged with the amendment's own. The new launch deleted a waiting `scale`, and counted workers that were leaving.

**Fix.** From the amendment's stop on, [orders get 503](../inheritance.md#orders), and the command gives its order to the new run. A request to scale is left for that.

**Cost.** Two more requests in each amendment.

**Tests.** `test_a_stop_during_an_amendment_ends_the_new_run`, and the two tests after it.
