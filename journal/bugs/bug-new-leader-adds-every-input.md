# A new leader gave its model every input before it sealed a tick

**Found by** a model that tested runs at their limits (K28).

**How it showed.** With megabytes of inputs, a lost leader delayed the ticks by 2.4 s. With 1,015 `controls` inputs, under 100 kB in all, it cost 12 s, and a lost worker 10 s.

**Causes.** Only a leader had a model with inputs. And for each change of the controls, the wildfire looked twice at every period of the forecast: whether the fire could outrun a tick, and for the strongest live wind that it can follow.

**Fix.** Every coordinator has a `ModelFollower`, which adds the log's inputs in a job as a standby reads them. A new leader takes over that model, or the job that is making it. The follower begins again if the log is of another history.
The wildfire remembers the highest factors that the forecast allows, and finds the strongest wind only when a wind comes.

| single runs on a crowded host | before | after |
| --- | --- | --- |
| the longest gap when the leader is killed, with 14 MiB of planned perimeters | 1,736 ms | 108 ms |
| processor time to take 1,015 controls under a forecast of 240 lines | 3.8 s | 0.12 s |

Our first guess was the search for that wind, which tried every tenth of a metre a second. Halving saved 0.6 s with a long tick and steady weather, and nothing under that forecast.

**Cost.** A standby holds the model's form of the inputs, and spends the time to add each once. A standby that has only just started has still to add them, and so has a new worker.

**Tests.** `ManyInputs.LosingTheLeaderDelaysNoTick` and transcript 760. `test_factors_that_were_allowed_are_weighed_again_under_a_stronger_wind` guards what the wildfire remembers, and no test times it.
