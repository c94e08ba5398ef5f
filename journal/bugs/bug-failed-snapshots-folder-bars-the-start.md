# A failed folder of snapshots barred every start, and named no way out

**Found by** a model that tested the operator's tools. No release had it.

**How it showed.** The old folder of `--snapshots` turned read-only. With another folder, `up` and every `node` exited with a bare "cannot remove".

**Cause.** A launch must remove `final` from the earlier folder, and let the error through.

**Fix.** It still refuses, since a run that started from that `final` would lack acknowledged inputs. It now says so, and names the note to delete. So does `amend`.

**Left.** An earlier folder that hangs would hang the start. That was not tried.

**Test.** `test_a_final_that_cannot_be_removed_is_named_with_the_way_out`.
