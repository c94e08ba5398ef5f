# `final` led to a damaged snapshot

**Found by** a model that tested the stores. A paused run's snapshot had lost a file, and `stop` exited with 0.

**Cause.** A folder with the right name was linked unread.

**Fix.** Its files are checked each time, and it is written again if one is bad.

**Test.** `test_a_damaged_snapshot_is_written_again`.

**Cost.** A run at rest reads its snapshot once in each period.
