# Python's `ticks()` went on following a dead stream

**Found by** a model that checked clients' records against the promises.

**How it showed.** One gateway's machine rebooted. When another then froze, no tick came for 16 s, though two gateways were well.

**Cause.** A silent stream was left only after a share of `patience_s`, so just one gateway was really followed.

**Fix.** A stream is replaced after 5 s of silence. A gateway sends something every 2 s.

**Test.** `test_a_silent_stream_is_left_however_patient_the_client_is`.
