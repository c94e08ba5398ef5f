# Looking at a finished run removed its `final`

**Found by** a model that read the fixes to amending.

**How it showed.** `up --stay` without `--snapshots`, on a finished run or a copy of it, removed `final` for good. So did a launch that was then refused.

**Cause.** Any launch without the same folder was taken for the run going on.

**Fix.** A launch removes it only after the folder has accepted the command, and only if it is of an earlier tick than the launch's last. The note `snapshots-folder` lists each folder that still has one, so an extension or an amendment finds them all.
Waiting until the run is seen to go on was not taken: the gateway does not watch that folder, and could acknowledge an input first.

**Cost.** A stopped run's `final` still goes if a launch without its folder then fails an upgrade's check.

**Test.** `test_a_finished_run_keeps_its_final_until_it_is_extended` and `test_a_refused_launch_leaves_final`.
