# A run began again at tick 0 while its last old machine was booting

**Found by** reading (K1), and shown on the real programs by a model that tested the stores.

**How it showed.** Three machines of four were replaced, and the fourth booted 25 s after them. By then a new run had begun, and the store that had the inputs was left out as a stray.

**Cause.** A first start [waited for a majority](bug-new-run-beside-late-stores.md) of the lasting machines, and took the silence of the rest for consent.

**Fix.** It waits for every lasting machine of the cluster file's `all` that has a store. Others that have joined do not make up the number.
With `tickgrid trust-log`, which the status names, a majority does. If every machine is new, no store is left to save, and only the marks `begun` can tell.

**Tests.** Transcript 525, `test_new_machines_begin_no_run_while_a_lasting_one_is_late` and `test_a_run_begins_without_a_lasting_machine_at_the_operators_word`.

**Cost.** One dead machine holds up a first start, a branch's and an amended run's too, until the operator gives that word. The word ends with the leader that took it.
