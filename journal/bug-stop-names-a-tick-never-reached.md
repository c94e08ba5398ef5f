# A pause or a stop named a tick that was never reached

**How it showed.** After a takeover a pause named a tick, an earlier one overflowed, and the run came to rest three ticks short, however much room there was. And a stop named tick 32, tick 30
did not fit, and the run ended on 29. Nothing was lost in either case. Found by a second reader.

**Cause.** When an overflow came, the log kept the last sealed tick as the one that had been named. But a new leader names the tick below the ceiling that it inherited, which is later.
And a stop does not wait for room, so no tick that has yet to be computed is sure to be reached.

**Fix.** The tick that is kept follows from the ceiling. A stop is answered when its tick has been computed, or with the saved tick when the run has ended short of it.

**Test.** Transcripts 210, 211, 212 and 215 fail without the fix. Transcript 213 shows that a run which stands still is still answered.

**Cost.** The answer to a stop takes about half a second longer, and the run ends no later. If the recovery from an overflow takes over 8 s, the stop gets 503, and is obeyed all the same.

**Still open.** A gateway waits for 8 s. If a stop never named a tick that is yet to come, every stop of a run with slow ticks or a dead worker would get 503. So after 4 s, or at once while the
cluster is starting, the leader names that tick, unless it knows that room is lacking. An overflow after that still ends the run sooner. `tests/known_issues/test_stop_of_a_slow_run.py` shows it.
