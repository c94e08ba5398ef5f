# One request with a long trailer aborted the gateway

**How it showed.** A chunked GET with the read token and a trailer of 70 KB ended the process with SIGABRT. Found by the review of b246a04.

**The cause.** Beast throws for a field of 64 KiB, from inside its own read handler, where no coroutine can catch it.

**The fix.** The connection reads into a buffer of 16 KiB and calls the parser itself, so whatever that throws reaches the request's coroutine.

**The test.** `tests/cluster/test_bounds.py` sends such trailers to every route. The fuzzer has them among its seeds.

**The cost.** A trailer may hold 16 KiB, and a chunked body 2 MiB with its framing.
