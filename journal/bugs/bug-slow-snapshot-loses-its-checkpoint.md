# A snapshot over a slow link lost its checkpoint

**How it showed.** At 4 Mbit/s, a snapshot of 55 MB began again five times, and failed after 404 s. Found by a model that tested clients and gateways.

**Cause.** The client's probes queued behind its own download and missed their 0.2 s, so it fetched each chunk from all three gateways.
A gateway let the checkpoint go a minute after the last request, though it was still sending the answers.

**Fix.** The checkpoint stays pinned while any answer holds its bytes. Beside chunks, a probe has 10 s.

**Tests.** `tests/unit/protocol/gateway/checkpoint_reader_test.cpp`.

**Cost.** A gateway that freezes during a snapshot or an export holds it up for 10 s.
