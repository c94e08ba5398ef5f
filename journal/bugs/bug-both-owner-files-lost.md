# A folder that had lost both owner files stayed out until an operator came

**How it showed.** A power cut emptied `owner` and `owner-copy` together. A member of etcd then stayed out for good. A store's folder made its
whole `node` exit, and the other two machines waited for it. `up` refused the run. Found by a second reader of [an earlier fix](bug-foreign-data.md).

**Cause.** Only the contents of those two files said whose the data was, and files that are written together share their fate.

**Fix.** Each folder also has a mark, an empty file whose name is a hash of the role, the run and the scenario. A name is kept in the folder itself, as
the names of the data are. If both files are lost, a process whose mark is the only one there writes them anew. The run's id in `witness` or
`member/run` would have been weaker evidence: it names no role, and can be checked only against other machines, which may be waiting for this one.

A folder that has lost its mark too is still left alone, since nothing tells it from another run's. A store's then no longer stops the rest of its
`node`, and the store starts once the folder has an owner or has been moved away. After a power cut, three machines wait for that as
for any missing store, and the status names it.

**Tests.** `tests/cluster/test_lost_owner.py`.

**Cost.** One more file in each data folder.

**An attempt at the rest.** We had a `node` adopt a nameless store's folder whose `witness` names the run of its own member of etcd. The run then resumed by itself.
But it did the same with a copy of another store's folder in that place, so one store's word counted twice. To take the folder for a lost disk instead would discard what may be the only evidence against two old ones.
Either buys availability with a risk of loss, so it was not kept. `tests/known_issues/test_nameless_folder.py` shows the wait.
