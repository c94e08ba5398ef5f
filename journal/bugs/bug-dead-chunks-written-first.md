# A slow store wrote the chunks of a replaced checkpoint before those of the saved one

`simulate --replay 9107204` failed with `progress`: a store with a slow disk still lacked a chunk of the saved tick a minute after
the last fault. Its writes wait in one queue, and pruning skipped every file in that queue. So it wrote each chunk of a checkpoint
that had been replaced meanwhile, only to remove it. Found by the review of b246a04.

Pruning now drops a write that has not begun. With that change alone the seed passed, and ended after 32 s of simulated time.
`StoreTest.DoesNotWriteTheQueuedChunksOfADeadCheckpoint` shows it. It costs nothing.
