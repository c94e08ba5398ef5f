# A branch that was stopped before its first tick waited for a snapshot in vain

**How it showed.** With `--snapshots`, `up` or the nodes stayed for up to two minutes after the stop, and then failed with no `final`. Found by a model that checked clients' records.

**Cause.** The gateway refused a snapshot until the run had a table, which such a run never gets.

**Fix.** A saved tick is enough.

**Test.** `tests/cluster/test_unstarted_branch.py`.

**An earlier stop.** One that came before the snapshot had been copied to the stores ended the launch at once, with no tick saved and no `final`.
The run now rests only once the copy is saved, unless that may never happen: the snapshot cannot be read, too few stores are up, or nothing has arrived for 10 s. Transcripts 376 and 377 show both.

**Cost.** Such a stop takes as long as the copy.
