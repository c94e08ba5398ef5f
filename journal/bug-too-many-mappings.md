# A worker could not hold over 127 GiB

**How it showed.** In a test of the allocator alone, `take_pages` threw `bad_alloc` after 127 GiB of slabs. Releasing 64 GiB took 2.7 s,
which is long enough for a worker to be taken for dead.

**Cause.** Aligning a slab left a gap beside it, so each was a mapping of its own, and Linux allows 65,530. Spare pages never merged
either, and each one that was released was found by a search through them all.

**Fix.** A slab is aligned to the top of its mapping, where it adjoins the one before. The spares are sorted once for each release.

**Test.** `Pages.DoNotEachUseUpOneOfTheProcessesMappings`. No worker of that size has been run. The fix has no known cost.
