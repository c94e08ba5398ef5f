# A tick was saved on disks that were gone

**Found by** a model that tested the stores. Two disks were replaced in turn during one long checkpoint, and its tick was announced with a
chunk on no disk.

**Cause.** A store's answer `synced` counted for ever, and nobody checks a chunk until the log lists it.

**Fix.** Each answer names its process. If the leader has heard another in its place, or the store has left the run, the checkpoint, archive or founding is begun again.
So a store that restarts with its own disk costs one upload too. A store that is only silent counts until it is retired.

**Test.** `ManyStores.AnArchiveIsNotLoggedOnTheWordOfAStoreThatHasStartedAgain`. Transcript 340 for checkpoints, and
`BUG_VOID_COPY_COUNTS` in `protocol.pml`. The founding uses the same rule, and has no test of its own.

**Failed attempt.** Beginning a newer archive crashed a leader that had begun to write the older one's base. The same archive is sent again.
