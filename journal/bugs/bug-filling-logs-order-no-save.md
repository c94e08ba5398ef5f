# Kept messages that filled their room ordered no save

**Found by** a model that tested the reserve, and by another that tested the saves.

**How it showed.** With `--checkpoint-every 60`, the kept messages filled their room in 13 s. One lost worker then cost a rollback, whose logged reason was that too few workers could replay.

**Cause.** `Checkpoints::order` let a worker's need hurry an order, but not give one.

**Fix.** It gives one, unless the interval is 0. While some log has given way all the same, the interval is at most the usual 5 s. The reason for a rollback names the missing messages.

**Test.** `RebuildLimits.LogsThatFillTheirRoomOrderASave`, `...LogsThatHaveGivenWayOrderASaveToo`, and `tests/cluster/test_rebuild_limits.py`.

**Cost.** A run that is short of memory saves more often than it was told to.
