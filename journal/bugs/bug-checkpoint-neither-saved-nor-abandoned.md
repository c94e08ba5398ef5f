# A checkpoint was logged as neither saved nor abandoned

**Found by** `test_a_checkpoint_survives_its_leader`, once, on a crowded host. That run's etcd was not kept, so which of these it met is unknown.

**Causes.**

- A new leader looked for the tick's record only in the entries after the order. If it had been archived, or a run at rest had recorded it
  before the order, the checkpoint was dropped in silence. That broke guarantee 25.
- A leader that died between writing the manifest and etcd's answer never logged `saved`, nor did the next.
- A rollback or a rebuild dropped the checkpoint under way in silence.

**Fix.** The log's state keeps the record of the ordered tick. A new leader logs `saved` for a manifest that is not witnessed yet, so the line
can come twice. Every other end of a checkpoint goes through `Checkpoints::abandon`, which says why.

**Tests.** Transcripts 341 and 342.
