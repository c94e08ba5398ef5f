# A coordinator that had just started gave up a sound checkpoint

**Found by** the simulator, in `--replay 920011075` (K66).

**How it showed.** A checkpoint was logged with two copies. Both coordinators and a worker restarted, and 200 ms later the run went back to tick 0, though both stores were up. No tick that had been announced was lost.

**Cause.** The census called every store that it had not heard out of reach, and so the checkpoint stranded.

**Fix.** No checkpoint is stranded until the coordinator has listened for the 2.5 s after which a process counts as dead.

**Test.** Transcript 528.

**Cost.** If those stores are really gone, such a coordinator goes back up to 2.5 s later.
