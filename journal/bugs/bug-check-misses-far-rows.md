# `check` missed a read over seven rows beyond the rim

**Found by** a developer, in [the fix before](bug-check-passes-unsound-models.md).

**How it showed.** The model read the stack, which could be alike in every way of stepping it.

**Cause.** Only seven rows on each side had noise.

**Fix.** `Before` takes any row further out for its last spare one. That is one comparison for each row whose number the compiler cannot bound.

**Test.** `Check.FindsAReadBeyondTheRim`.
