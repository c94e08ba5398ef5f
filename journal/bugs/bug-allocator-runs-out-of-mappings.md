# A worker could not hold more than 127 GiB

**How it showed.** Only in a unit test. After 65,530 slabs of 2 MiB, the next one threw `bad_alloc`. Giving 64 GiB back to the system took 2.7 s, for
which a worker would be silent, and so be taken for dead. Found by the review of b246a04.

**Cause.** A slab is aligned by mapping too much and trimming it. That left a gap beside each slab, so each was a mapping of its own, and Linux allows
65,530. For the same reason spare slabs never joined, and the shortest run of them was sought anew for each one that was released.

**Fix.** The part that is kept is the one next to the mapping before, so that the kernel joins them. Runs that are released are sorted once.

**Test.** `Pages.DoNotEachTakeOneOfTheFewMappingsThatAProcessMayHave`, which fails without the fix. No worker of that size has been run.

**Cost.** None.
