# A starved machine went unnamed if the others lost processor time too

**How it showed.** One of five workers was run for a quarter of the time. It was named if they shared ten cores, and never on four or five. Found by the outside audit.

**Cause.** A machine was named if it lost three times the median share of its time. A share is at most 1, so once the median was over a third, nobody could be named.
On four busy cores the sound workers lost 0.4 to 0.7, and the starved one 0.66 to 0.77.

**Fix.** A machine that loses two thirds or more is also named if it waits three times as long as the median one for each moment that it runs.
For a loss of three quarters that holds up to a median of a half. Beyond that it is hardly slower than the rest, and is rightly left alone.

**Test.** `HealthMonitor.NamesAStarvedMachineThoughAllLoseSomeProcessorTime`.

**Cost.** None that we have seen.
