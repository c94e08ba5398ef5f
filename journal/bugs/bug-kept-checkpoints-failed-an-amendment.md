# Kept checkpoints made an amendment fail for lack of room

**Found by** a model that read the fixes to amending.

**How it showed.** A run with 26 kept checkpoints, and room for 14 more, was stopped for an amendment that then failed.

**Cause.** The draft copied up to 1 GiB of them, whatever the disk had free.

**Fix.** They take at most half of what is free beside the checkpoint from which the new run starts.

**Cost.** On a tight disk, a later amendment may replay from further back.

**Test.** `test_kept_checkpoints_give_way_to_an_amendment`.
