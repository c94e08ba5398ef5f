# After a failover, Python retried a wrong request for a minute

**Found by** a model that checked clients' records against the promises.

**How it showed.** An input that was too large, or had the read token, ended in `Unavailable` and not in `Refused`.

**Cause.** A gateway that the user had not named was believed only if its answer named the run, and such early refusals do not.

**Fix.** It is believed too if its status names the run.

**Test.** `test_a_learnt_gateway_of_the_same_run_is_believed_though_its_refusal_names_no_run`.
