# `up` exited although its run had been resumed

**Found by** a model that checked clients' records against the promises.

**How it showed.** A resume got 200 while `up` was writing its final snapshot, and `up` then exited.

**Cause.** It went by the status from before the snapshot.

**Fix.** It reads the status again afterwards.

**Test.** `test_up_goes_on_if_its_run_is_resumed_during_the_final_snapshot`.
