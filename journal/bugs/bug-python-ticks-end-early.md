# Python's ticks() ended early, hung, or began at 0

**How it showed.** After a resume with more ticks it stopped at the old end in silence, and with fewer it never returned.
Just after a restart it began at 0. It stayed for ever with a gateway that was cut off, though another was well. Found by the review of b246a04.

**Cause.** The model, and so the last tick, was cached. A status with no tick was read as tick 0. Keep-alives counted as
service.

**Fix.** Nothing is cached. The status is asked at each connection, at the presumed end, and at each keep-alive. A gateway
that hears no leader, has an alarm, or does not send a tick that is published is left for the next, and `patience_s` runs
while none serves. `/v1/status` has a new member, `run`, by which `ticks()` notices another run at the address.

**Test.** `tests/cluster/test_python_client.py`.

**Cost.** One more request for each use of `model`, `window`, `cell_at` and `cell_at_lon_lat`, and one every 2 s on a quiet
stream. `ticks()` now raises Unavailable if the run has no leader for `patience_s`. The client needs a gateway that says
`run`.
