# A wrong record stranded a run with one replica

**Found by** a model that tested the operator's tools.

**How it showed.** A worker computed some wrong ticks after the saved one, and died. The sound replay differed, and raised the alarm. Nothing was withdrawn, so every restart raised it again, and the wrong records were still served.

**Cause.** The leader ignored an alarm's doubt unless the run had two replicas, since no second result of a saved tick can turn up with one. But the records after the saved tick do get one, in a replay.

**Fix.** With one replica the doubt begins after the saved tick at the earliest, and [withdraws](bug-doubted-tick-is-handed-on.md) the rest as with two. `up` now waits for that at any alarm.

**Cost.** A model that is not deterministic goes on after a restart, until its next replay. The alarm says which ticks to discard.

**Test.** `test_a_wrong_record_does_not_strand_a_run_with_one_replica`.
