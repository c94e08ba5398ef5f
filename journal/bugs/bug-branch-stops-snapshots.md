# A branch stopped the old run's snapshots, and no failed snapshot showed

**How it showed.** A branch shared the folder, with a shorter period. The old run wrote no more snapshots, and a stopped one lost its `final`.
Found by a model that tested the operator's tools.

**Cause.** The links did not say whose they were. A run took the time of `latest` for that of its own last snapshot. A failure was only printed by one `node`.

**Fix.** Each run has links of its own, and goes by those. The plain ones remain, for the run that set them last. To refuse a shared folder would have needed
a way to tell a live run from a crashed one on another cluster. A writer reports a failure to every gateway, each second until a snapshot succeeds, and the status shows it.

**Tests.** `test_a_branch_in_the_same_folder_leaves_the_snapshots_of_the_old_run_alone` and `test_the_status_shows_a_failed_snapshot_until_one_succeeds`.
