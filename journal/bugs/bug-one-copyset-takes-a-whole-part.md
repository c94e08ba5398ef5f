# One copyset takes a writer's whole part

**Found by** a model that tested saves and witnesses.

**How it shows.** One machine computes, and six stores together hold 9.9 times the state, where the manual asks for 9. Three of them fill up while the others are empty, and the run halts.

**Cause.** `CheckpointOrder::copyset_of` sends a whole part to one copyset, whatever its bytes or room. So a store needs two or three times the largest copyset's share.

**Fix.** The leader estimates what each store would get of whole parts. If one has no room for three such shares, `deal_by_room` cuts the checkpoint into slices, and gives each to the copyset whose fullest store has the most room.
The order then lists each writer's portions, and a writer cuts chunks no larger than a slice. Four or five stores have no disjoint copysets, so those of further rotations are added while that helps.
They come from `choose_copysets`, and so keep its rules for zones, pairs and lasting machines.
Three checkpoints in nine times their size leave no slack, so a save that may not fit also waits for up to 3 s after the last manifest, while the previous one goes.

| option | why not |
| --- | --- |
| always deal | A part loses its free copy on its writer's machine, pairs cannot share theirs, and more sets of three disks are fatal. Most runs have room to spare. |
| choose a whole part's copyset by room | With twelve stores of the advised size and one writer, no store can hold a part. |
| deal only once a part does not fit | On four stores, two whole checkpoints leave all the room on one disk. |

**Tests.** `AdvisedDisks.NeverFillUp`, in six shapes of cluster. It replaces `test_one_workers_checkpoint_is_spread_over_the_stores`, which asked for dealing on roomy disks too.

**Cost.** None while there is room. Without it, those of dealing, above. `CheckpointOrder` has a new member in storage version 15, and `StoreHeartbeat` one on the wire.
A checkpoint that is ordered before any worker holds a tile cannot be estimated, and is dealt only at its second attempt.
