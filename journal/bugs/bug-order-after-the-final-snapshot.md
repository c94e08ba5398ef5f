# A confirmed pause was missing from `final`

**Found by** a model that tried to break the fixes to endings and orders.

**How it showed.** After SIGTERM to every node, a pause got 200 while they lingered, and the moved run did not pause.

**Cause.** Inputs were refused by then, but orders were not.

**Fix.** Once everybody may leave, the leader takes no pause or resume.

**Test.** `test_no_pause_is_confirmed_once_leaving_machines_have_their_final_snapshot`.
