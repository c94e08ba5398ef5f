# A new leader gave its model every input before it sealed a tick

**Found by** a model that tested runs at their limits (K28).

**How it showed.** With megabytes of inputs, a lost leader delayed the ticks by 2.4 s. With 1,015 `controls` inputs, under 100 kB in all, it cost 12 s, and a lost worker 10 s.

**Causes.** Only a leader had a model with inputs. And after each change of the controls or the forecast, the wildfire found the strongest live wind that it can follow by trying every tenth of a metre a second.

**Fix.** Every coordinator has a `ModelFollower`, which adds the log's inputs in a job as a standby reads them. A new leader takes over that model, or the job that is making it. The follower begins again if the log is of another history.
The wind is found by halving.

**Cost.** A standby holds the model's form of the inputs, and spends the time to add each once.

**Tests.** `ManyInputs.LosingTheLeaderDelaysNoTick` and transcript 760.
