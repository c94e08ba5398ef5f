# Large wildfire inputs hold up the tick that they are bound to (open)

**How it shows.** In a burst of 70 inputs of 6,000 corners each, one tick took 2.5 s. At 6c6397a the longest gap was under 0.5 s with two or four cores for the whole cluster, and 1.6 s and 2.5 s with one.
Found by the outside audit. `tests/known_issues/test_large_inputs_in_one_tick.py` shows it.

**Cause.** It is the model's own work, and not the vetting. The tick of 2.5 s had 24 inputs. Its slowest worker waited 1.3 s for them to be added to its model, and the step took 1.2 s. Even with free cores, a step takes
about 60 ms for each such perimeter. All the inputs that have been vetted when a tick is sealed are bound to it, so the slower the ticks, the more each gets.

**What a fix needs.** A limit on the inputs of one tick, by what they cost the model. A paused run could then not bind them all to its next tick. It has not been built.
