# Gateways that answered said that they were not ready

**Found by** a model that checked clients' records against the promises.

**How it showed.** In a halt for want of stores, every window got 200 and every `/readyz` 503.

**Cause.** Readiness went by the run's phase, which binding a query does not.

**Fix.** Both use `first_answerable` and whether the run is at rest.

**Test.** `test_a_gateway_that_answers_for_a_halted_run_is_ready`.
