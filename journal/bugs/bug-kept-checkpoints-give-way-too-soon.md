# Kept checkpoints gave way one checkpoint too soon

**Found by** a model that read the retention of checkpoints.

**How it showed.** Disks with room for six and a half checkpoints kept four, and not five.

**Cause.** Each store was asked for the room of a further share, even while that share was already arriving.

**Fix.** What a store has taken in since the order counts as room. A save that would not fit waits for up to 3 s after the last manifest, so that older ones can go first.

**Test.** `KeptCheckpoints.DoNotGiveWayToASaveThatIsOnTheDisksAlready`.

**Cost.** On disks that are nearly full, saves are at least 3 s apart.
