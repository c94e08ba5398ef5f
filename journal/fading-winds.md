# A live wind fades, and a run keeps its defaults

**Problem.** One calm reading overruled the forecast until somebody lifted it. A feed that stopped left its last reading in force for days.

**The fade.** The wind is a blend of the reading and the forecast, as vectors. The reading's share falls by a twelfth at times that follow from
its own start alone, so neither the tick nor the partition shows in it. A blend is never stronger than both its parts, and each of those has passed the speed limit.
It is not smooth, since every change of weather has each waiting path timed again. A feed that is more frequent than a step, 10 minutes, gives the fire that it gave before.
The two hours are a judgement, and were not fitted or measured.

**Logged winds must still hold**, though an old one and a new one have the same text.

| option | why not |
| --- | --- |
| a new kind of input that fades | The default would stay wrong |
| the gateway writes `fade_s` into each new wind | This was the first choice. But the log would no longer have what the client sent, which the fault tests check, and a retry across an upgrade would be another body |
| a mark on each logged input | Its hash, the snapshots and the text of `--inputs` would all need it |
| **a mark on the run** | Chosen |

A scenario's copy has a file `edition`, and the model is told it. A copy with none was begun by an earlier release. It goes wherever the copy does: to the stores, into snapshots
and to branches. The price is that a new wind in an old run holds too, unless it has `fade_s` or `"hold": false`.
The fingerprint at first left the edition out, [so a run could lose it in silence](breaking-the-weather.md).
