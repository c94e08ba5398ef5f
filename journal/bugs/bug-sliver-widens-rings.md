# A sliver widened every ring

**How it showed.** The main fire jumped a road. Found by a model that tested the forecasts.

**The cause.** All rings shared one width.

**The fix.** Every rim has the same narrow width, and a sliver is drawn into the cells of its corners.

**The test.** `ASliverWidensNoOtherRing`.
