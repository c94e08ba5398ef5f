# Open streams missed the ticks that a forced build computed anew

**Found by** a model that tested the operator's tools.

**How it showed.** `up --force-upgrade --json` printed nothing for them.

**Cause.** They were no repeats, and the stream was past them.

**Fix.** A stream with `replays=true` goes back to the first withdrawn tick.

**Test.** `test_a_forced_model_keeps_the_saved_ticks_and_computes_the_others_anew`.
