# Live workers were rebuilt on symptoms alone

**Found by** a model that sorted the known issues by cause (K47), and by a test of `bench/series.py` on a crowded host.

**How it showed.** Sound machines were rebuilt in long runs. In an unpaced run, a stall of a third of a second left a machine without tiles.

**Cause.** The monitor's word that a link was slow was enough to begin a rebuild. And a crew waited for a silent worker only as long as the reserve lasted, which an unpaced run lacks.

**Fix.** A machine that answers is rebuilt only once its link has failed the leader's test. Until then its tiles are moved. In an unpaced run, a silent worker has a second to come back.

**Test.** `RebuildLimits.AMachineThatPassesItsTestIsNotRebuiltForItsSymptoms` and `...AStallOfUnderASecondCostsAnUnpacedRunNoWorker`.

**Cost.** A slow link that only the monitor has found is rebuilt about half a second later. The test for a link that is presumed sound took 2 to 3 s, which `Rebuild.AMachineWithAHopelessLinkHandsOverNothing` did not allow. So such a link gets the test that fails once most probes have been late. A frozen worker stops an unpaced run for a second.

**Left.** The monitor still names and evicts sound machines now and then. A worker that is silent for longer than the reserve is still replaced, since nothing tells it from one that is destroyed.
