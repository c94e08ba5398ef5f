# `final` was set after an input that it lacked

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** A resume and an input were acknowledged while the final snapshot was being written. The link then stood for about 5 s, or for good if the job was killed.

**Cause.** The gateway found no link to remove, and the writer did not look at the run again.

**Fix.** The writer compares the run with its snapshot before it sets the link, and again afterwards. It writes another if the run has ended differently, and gives up if it goes on.

**That was not enough.** A writer that no gateway answered had to take the run for ended. One that died just after it had set the link never looked again. No further look can close that gap.

**Second fix.** Before it reads the run, the writer makes the folder `ending-RUN`. It makes the links in there, and renames them into place. A gateway removes that folder, and then the links, before it acknowledges a resume or an input.
So either the rename fails, or the gateway finds the link.

**Third fix.** A gateway still acknowledged an input after 2 s if the folder hung, at once if it failed, and without a look if the run had been stopped again.
Now one rule holds: an input is acknowledged only once the reservation, and every link to a snapshot that lacks it, are known to be gone. Otherwise the client gets 503 within 8 s.
A run that has ended keeps a link whose name counts all its inputs, and a gateway checks that only once, or a series of retries would keep the writer from finishing.

**Cost.** While the folder hangs or fails, inputs take effect, but none is acknowledged. We thought of excusing a gateway that has seen no end since its last look at the folder.
But machines that all leave need put no order into the log, so a gateway that was cut off could miss that end.

**The gateway that is cut off** was a reader's suspicion, and does not reproduce. The writer reads the run after it has reserved the link, and a gateway answers that only once the leader has confirmed a later write.
So an input is in that reading, or its gateway finds the reservation.

**Tests.** `test_a_snapshot_is_not_made_final_if_an_input_is_acknowledged_while_it_is_written`, `FinalReservation.*` and `test_stuck_snapshot_folder.py`.
