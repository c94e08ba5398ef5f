# An amendment could not move its snapshot to another disk

A model that tested platforms found it. With `superseded` a link to another disk, `amend` exited with 0, and every `up` then died.

**Cause.** The snapshot was renamed into that folder after the amendment was decided.

**Fix.** It is drafted there. A folder that cannot be made is refused before the old run is stopped.

**Cost.** None.

**Tests.** `test_the_old_runs_may_be_kept_on_another_disk`.
