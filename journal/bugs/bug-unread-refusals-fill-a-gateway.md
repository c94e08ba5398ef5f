# Unread refusals filled a gateway

**Found by** a model that tested the clients and gateways.

**How it showed.** 35 slow readers took a gateway to 2.1 GiB.

**Cause.** A refusal quoted a huge key, and the request's body outlived its reservation.

**Fix.** Every `Problem` shortens its detail to 4 KiB, and the body is freed with its reservation.

**Test.** `test_a_refusal_does_not_quote_a_huge_request`, in `tests/cluster/test_python_client.py`.
