# Pairs were split after a pause

**Found by** `Replicas.AreKeptThroughAShortLackOfProcessorTimeAfterALongPause`, when other changes gave it another story.

**How it showed.** A run was paused while it was short of processor time. As it resumed, every pair was split at once.

**Cause.** Pairs that seem not to fit are kept for 10 s. That doubt had begun 2 s before the pause, and the pause counted towards it.

**Fix.** A time of over 5 s in which no tick is sealed does not count. The test fails without that.
