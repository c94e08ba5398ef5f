# A second stop was taken for the first

**Found by** a model that tried to break the fixes to endings and orders.

**How it showed.** After stop, resume and stop within seconds, nodes exited without the save, or without `final`.

**Cause.** A lingering node looked only at the intent, and kept the first end's snapshot as done.

**Fix.** It compares the stop's id, and a snapshot concludes only the end of its own tick.

**Test.** `test_a_second_stop_has_a_final_snapshot_of_its_own`.
