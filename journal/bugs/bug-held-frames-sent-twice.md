# A broken link had frames sent twice that had never been sent

**How it showed.** The simulator's `late-worker` checker objected in one seed of 2,000, once its excuses expired. No result was affected, since receivers drop repeats.
Found by a sweep of the simulator.

**Cause.** Small frames wait for their marker. When a link broke, those were "sent again" with the rest, and then once more with the marker.

**Fix.** Only frames that have been released are sent again.

**Test.** Only that checker, and by chance.

**Cost.** None.
