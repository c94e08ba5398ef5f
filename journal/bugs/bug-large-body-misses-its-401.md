# A large input without a token never saw its 401

**Found by** a model that listed the known bugs.

**How it showed.** The connection was closed, and Python raised `Unavailable`.

**Cause.** A gateway discards only 2 MiB of a stranger's body, and Python reads nothing until it has sent all.

**Fix.** Before a body of over 1 MiB, the client asks that gateway for its status. The gateway's bound stays.

**Test.** `test_a_large_input_without_a_token_is_refused_at_once`, in `tests/cluster/test_python_client.py`.

**For other clients.** The gateway now discards as much as the largest input can have. That alone would not do, since it also stopped after one second. It goes on while the bytes come at 64 KiB a second,
and the stranger's share of the processor still holds. See `test_a_client_that_sends_a_large_body_before_it_reads_gets_its_401`.
