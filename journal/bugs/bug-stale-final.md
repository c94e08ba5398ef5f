# A stale `final` outlived a restart

**How it showed.** The shared folder was mounted after the nodes had started. The old `final` stayed, and lacked an input that was acknowledged later.
Found by a model that tested the operator's tools.

**Cause.** Each machine tried once to remove the link. Below a mount point, a missing folder looks like an empty one.

**Fix.** The coordinators' machines look for the link every second while the run goes on. They remove it if a status that was read afterwards still says so.
The unit waits for `remote-fs.target`. At its exit, a machine also withdraws a `final` that lacks a save which its store has witnessed.
`up` stops a paused run before its final snapshot, since a paused run takes inputs.

**Tests.** `test_final_is_removed_from_a_folder_that_is_mounted_late`.
