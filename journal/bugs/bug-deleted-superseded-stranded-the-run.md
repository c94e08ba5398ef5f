# Deleting `superseded/` after a crash stranded the run

**Found by** a model that read the fixes to amending.

**How it showed.** `up` was killed just after it had confirmed an amendment. The operator deleted `superseded/`, as the manual allows, and every `up` then failed.

**Cause.** The amendment's folder has only a link to the old run's snapshot, and finishing it required that.

**Fix.** A snapshot that is gone is not moved.

**Cost.** None.

**Test.** `test_an_amendment_that_a_crash_has_interrupted_needs_no_superseded_folder`.
