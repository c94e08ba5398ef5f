# Adding a machine kept a run that had lost half its stores halted for good

Three of six stores were destroyed, and a seventh was started. Left alone, the run would have retired the three after 20 s and gone on.
With the new store it stayed halted. Found by a second reader of an earlier fix.

No store is retired in an entry that lists another. The custodian proposed the new store in every entry, and so retired nobody. The notary
then took the new store out again, since no majority of the listed ones could witness its coming. The custodian now leaves out such a
store before it decides on the rest of the entry.

`Custody.ANewStoreDoesNotKeepTheLostFromBeingRetired` shows it. The fix costs nothing.
