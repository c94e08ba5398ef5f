# A gateway served a log that the stores had contradicted

**How it showed.** etcd was started from old disks, and the run rightly halted. But `GET /v1/inputs` answered 200 without an acknowledged
input, and `saved_tick` went back. Found by the outside audit.

**Cause.** A leader fed its log to gateways as soon as it led, whatever the stores said of it.

**Fix.** The status says whether the stores have confirmed the log, have yet to, or have contradicted it. Only a confirmed log is fed. A
gateway that already has a log lists no inputs while the leader's is unconfirmed, and refuses queries once that has lasted 2.5 s. If the
leader's is contradicted, it refuses every request but those for the status and its own measurements, and its tick streams fall silent.

**Tests.** `tests/unit/protocol/gateway/doubt_test.cpp`, and `test_the_inputs_of_a_log_that_has_gone_back_are_not_listed`.

**Cost.** One field in the status that the leader sends. A run that is started with too few stores, even a finished one, shows no leader,
saved tick, records or inputs until they are back.
