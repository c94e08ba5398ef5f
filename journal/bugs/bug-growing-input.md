# An input that grew beyond any cluster was acknowledged

**How it showed.** A spot of radius 5 had a radius of 1,000,000 one tick later. It got 200, and the run halted for good, since an input
cannot be taken back. Found by the review of b246a04.

**Cause.** Only an input's first tick was weighed, and a model had no way to say more.

**Fix.** An `IgnitionSite` may say how many tiles the input will take at most, and by when. Hotspot works that out from the spot's keys,
as far as the scenario's last tick. Growth need not fit at once, since a full cluster halts until workers join. But the grid and the growth
of all inputs together must fit in sixteen times the workers' capacity. The log keeps each input's growth until it is over, so many
inputs cannot add up to more, whoever leads.

**Tests.** `Vetting.AnInputIsWeighedAtItsLargest`, and `test_an_input_that_grows_beyond_any_cluster_is_refused`.

**Cost.** `Reservation` has a new field. A spot is weighed as if its fire filled it, so one is refused even if the run would end sooner.
A wildfire's spread follows from the landscape and the weather, and is still not foreseen.
