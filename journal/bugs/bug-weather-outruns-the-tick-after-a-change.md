# A wind outran the tick once the weather before it had changed

**Found by** a model that tested the wildfire's inputs.

**How it showed.** A strong wind was accepted while wet weather held. That weather was then dropped by an amendment, or dry weather was put before the wind by an amendment, a what-if, or a live input before a planned one.
Everything was accepted, and the fire was far smaller than the same inputs give with a short tick.

**Cause.** Weather is accepted in view of the weather before it. But a run's own inputs are given to the model as accepted already, which waives every doubt, wherever they now stand.

**Fix.** `require_weather_to_stand` tries each of the run's own changes of the weather as if it were new, in its old place and in its new one. If only the new place brings a refusal, the change is refused, and names that input.
The comparison keeps a rule of a later release from stopping an amendment that has nothing to do with it. Amendments, branches, forecasts and the leader all call it.

**Tests.** `test_no_amendment_leaves_a_wind_that_the_tick_cannot_follow`, and the one after it.

**Cost.** The weather's inputs are read once more for each amendment or what-if, and the planned ones for each live change of the weather. To drop such weather, drop the wind too.
