# The next checkpoint cut the last copies short

**Found by** `LargeParts.AreGivenTimeForTheirLastCopiesBeforeTheNextOrder`, which failed with 19 seeds of 60 once others than its own were tried.

**Cause.** After a save that its links had bound, the next order waited for the last copies for half of that save's time, and not at all below 5 s. They
need longer, so the stores fetched up to half of them again.

**Fix.** It waits for as long as the save took, up to the same 5 s, whenever that outlasted its spread and 3 s. The wait still ends once most writers are done.
Seeds 1 to 20 now pass.
