# A worker that could not save could keep a run from ever finishing

**How it showed.** Without periodic checkpoints, a worker that cannot reach the stores is found out at the last tick, and the run is
replayed without it. If that took longer than its quarantine, it was tried again meanwhile, and could spoil the next save too.
The quarantine is at most 320 s, so a longer run could repeat this for ever. Found by the review of b246a04.

**Cause.** The wait was a matter of time alone.

**Fix.** Such a worker stays out until 10 s after the last replayed tick. A replay that stands still does not prolong that, since it may need the worker.

**Test.** Transcript 136 fails without the fix.

**Cost.** A worker whose link has healed is idle for the rest of the replay.
