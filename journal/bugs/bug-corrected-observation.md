# A corrected observation kept the wrong one

**How it showed.** Two in one tick burnt 612 ha for 36. Found by a model that tested the forecasts.

**The cause.** Each only added shapes.

**The fix.** An observation overrules the earlier live ignitions of its tick.

**The test.** `AnObservationOverrulesEarlierInputsOfItsTick`.
