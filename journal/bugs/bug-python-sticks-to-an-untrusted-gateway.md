# Python stuck to a gateway that it could not trust

**Found by** a model that tested the clients and gateways.

**How it showed.** After its own gateway froze for a second, a `Run` raised a bare `URLError` for ever, from a learnt address with another certificate.

**Cause.** Any address could end a call, and the one that did stayed first.

**Fix.** An address that the user did not give ends a call only if its answer names the run.

**Test.** `test_a_learnt_address_that_leads_elsewhere_refuses_nothing`, in `tests/cluster/test_python_client.py`.
