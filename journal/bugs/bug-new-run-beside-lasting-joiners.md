# A run began again at tick 0 while the machines that had joined it were booting

**Found by** a model that read the fixes to the stores, and then showed it on the real programs, 3 times of 3. 3dd28d8b has it too.

**How it showed.** Three machines began a run, and four lasting ones joined. After a power cut the first three were replaced, and the others booted 25 s later. By then a new run had begun, and had acknowledged an input.

**Cause.** A first start [waited for the lasting machines](bug-new-run-beside-one-late-store.md) of `all`, and not for those that only `lasting` names.

**Fix.** It waits for both. With `trust-log`, most of those in `all` are enough, as before. New machines cannot tell one that has yet to join from one that holds an earlier run.

**Tests.** Transcript 602 and `test_a_new_run_waits_for_a_lasting_machine_that_is_to_join`.

**Cost.** A new run whose `lasting` names machines that come later needs the operator's word, once.
