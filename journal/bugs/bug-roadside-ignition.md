# A roadside ignition started no fire

**How it showed.** A point 33 m from a road burnt nothing. Found by a model that tested the forecasts.

**The cause.** A barrier is at least a cell and a half wide.

**The fix.** The nearest free cell on its own side is lit.

**The test.** `AnIgnitionBesideAFirebreakBurnsOnItsOwnSide`.
