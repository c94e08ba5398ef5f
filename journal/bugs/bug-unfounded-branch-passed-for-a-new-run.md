# A branch that had stored nothing passed for a new run

**Found by** a model that tested amending and upgrading. A cluster's `node`s got SIGTERM while the leader still copied the snapshot.
`amend --stores` then exited with 0, and the amended run had none of the acknowledged inputs. `forecast --dir` on such a branch started at tick 0.

**Cause.** Until its founding is logged, a branch's log and stores are those of a new run. Only `snapshot` checked for that.

**Fix.** `FolderSource` itself refuses a run that has no origin, no input and no tick, so every command does. A mark in the stores was not built: it would not help with folders of earlier releases.
`amend --stores` also refuses stores that lack the catalogue, and an amended snapshot is incomplete if its source was.

**Cost.** A run that has computed nothing and has no input cannot be read from its folders. Its scenario is all there is to it.

**Test.** `test_unfounded_branch.py`.
