# An observation erased most of a fire while the run was catching up with the clock

**Found by** a model that tested the wildfire's inputs.

**How it showed.** With `--follow-clock` and hours to catch up, an observation of a small part of the fire got 200 without `erase`. It erased 84% of the fire when its tick came.

**Cause.** The input was bound to the present, but weighed against the last published tick, whose fire was still small.

**Fix.** The gateway asks for the cells of the present tick. Until the run is there, the input waits, and then gets 503.

**Test.** `test_an_observation_is_weighed_against_the_present_and_not_the_tick_that_the_run_has_reached`.

**Cost.** A run that follows the clock, and is paused or behind, takes an observation only if that says `erase`. Send the others once it has caught up.
