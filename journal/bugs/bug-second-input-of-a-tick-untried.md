# Two inputs of one tick ended the run for good

**Found by** a model that tested models of its own.

**How it showed.** A model's step threw when two inputs met in one tile. Both were acknowledged in a pause, and the run then halted at every start.

**Cause.** [A shortcut](bug-sound-input-on-a-busy-host.md) tried an input without the others of its tick, so the model that the workers run was never stepped. 1e806276 had no such shortcut.

**Fix.** The shortcut is deleted.

**Test.** `Vetting.ATrialHasTheEarlierInputsOfItsTick`, which fails without the fix.

**Cost.** As at 1e806276, a trial's time grows with the overlapping inputs of its tick.
