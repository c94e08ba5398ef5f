# The map kept ordering forecasts from a gateway that was cut off

**Found by** a model that tested the clients.

**How it showed.** Frames and inputs turned to another gateway, but each forecast waited for two minutes and failed.

**Cause.** A forecast lives on one gateway, so the page left that one only if it gave no answer at all.

**Fix.** A new order leaves a gateway that hears no leader. Until then the page stays, since the old forecasts are still there.

**Test.** `test_no_forecast_is_ordered_from_a_gateway_that_hears_no_leader`.

**Cost.** The list of forecasts is then the other gateway's.
