# Starting a new generation

## A replay is never paced

**The problem.** Only the processes remember when ticks are due. After all of them had crashed, the new leader began a new
schedule at the saved tick, so the replay ran at the pace of new ticks. A replay must reach the old ceiling before any query is
answered, and an unpaced run sets its ceiling many thousands of ticks ahead. Three seconds of unpaced running, a crash, and a resume at
100 ms a tick left a replay of about 27,000 ticks, which is 45 minutes.

| option | judgement |
| --- | --- |
| have no schedule until the replay has ended | Workers would have to know where the replay ends, or they would run up to half a second ahead of the new schedule and then wait. Uploads and resend requests would need a third mode. |
| keep the schedule in the log | It would need a clock that all processes share across restarts. |
| **begin the schedule with the last replayed tick, and make all earlier ticks due with it** | Chosen. To a worker this is a run that is catching up, which is what a replay after the death of one worker already was. |

The leader also brings the schedule forward whenever a replayed tick would otherwise wait for it, as after a `resume` in the middle of
a replay. The run can thereby get a few seconds ahead of its first schedule.

The schedule was not the only brake. A paced run is sealed about six ticks ahead, and the leader writes at most 100 entries a second, so
no replay could exceed about 600 ticks a second. A replay is now sealed as far ahead as an unpaced run, but never further into the new
ticks than a paced one.

In the case above, the run now passes the replay 7 to 8 s after `up` (two runs). The time that the replay took counts as a delay,
and the run catches up with it.
