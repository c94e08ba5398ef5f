# A pause or a stop named a tick that was never reached

**How it showed.** After a takeover a pause named a tick, an earlier one overflowed, and the run came to rest three ticks short, however much room there was. And a stop named tick 32, tick 30
did not fit, and the run ended on 29. Nothing was lost in either case. Found by a second reader.

**Cause.** When an overflow came, the log kept the last sealed tick as the one that had been named. But a new leader names the tick below the ceiling that it inherited, which is later.
And a stop does not wait for room, so no tick that has yet to be computed is sure to be reached.

**Fix.** The tick that is kept follows from the ceiling. A stop is answered when its tick has been computed, or with the saved tick when the run has ended short of it.

**Test.** Transcripts 210, 211, 212 and 215 fail without the fix.

**Cost.** The answer to a stop takes about half a second longer, and the run ends no later. If the recovery from an overflow takes over 8 s, the stop gets 503, and is obeyed all the same.

**The first fix was not enough.** A gateway waited for 8 s, so after 4 s, or at once while the cluster was starting, the leader named its tick on trust. With ticks of 2 s an overflow
then still ended the run sooner. After an alarm, a pause or a stop named the last sealed tick, which never comes.

| option | why not |
| --- | --- |
| name the published tick, as a lower bound | the run goes on beyond it, and scripts take T for the last tick |
| answer null | that is documented to mean that there has been no tick |
| end the run on the published tick | the workers have left it, so to save it takes a rollback |
| **wait** | chosen |

Now a stop names only a tick that has been computed. Once its gateway sees it in the log, it waits for 60 s, as for a save. One that is not in the log is still dropped after 8 s, so no stop is
obeyed later than before. The cost is that a stop of a run with no workers gets 503, which says that the stop holds, where it got a guess. Transcript 260 is the slow run. Transcripts 73 and 213
had required the guess; they now require that nothing is named before it is computed, and the same end as before.

A pause still names its tick beforehand. It waits for room, so the run cannot end short of it unless a later order says so.
