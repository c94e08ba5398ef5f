# `final` was set after an input that it lacked

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** A resume and an input were acknowledged while the final snapshot was being written. The link then stood for about 5 s, or for good if the job was killed.

**Cause.** The gateway found no link to remove, and the writer did not look at the run again.

**Fix.** The writer compares the run with its snapshot before it sets the link, and again afterwards. It writes another if the run has ended differently, and gives up if it goes on.

**That was not enough.** A writer that no gateway answered had to take the run for ended. One that died just after it had set the link never looked again. No further look can close that gap.

**Second fix.** Before it reads the run, the writer makes the folder `ending-RUN`. It makes the links in there, and renames them into place. A gateway removes that folder, and then the links, before it acknowledges a resume or an input.
So either the rename fails, or the gateway finds the link.

**What is left.** A gateway waits only 2 s for a folder that hangs. The writer's looks, and the check at the exit of each store, remain for that case.
A second reader found one more, by reading: a writer whose own gateway is cut off believes it for 2.5 s, and may reserve the link anew after another gateway has cancelled that.

**Tests.** `test_a_snapshot_is_not_made_final_if_an_input_is_acknowledged_while_it_is_written` and `FinalReservation.*`.
