# Many messages for one block break the memory limit, and cannot be saved

With 29 MiB of messages for one block, eight threads took a worker past its limit, since each thread copied them all and kept the memory.
With over 256 MiB, every checkpoint raised the alarm "a chunk has the wrong size", since a block's messages were never shared out.
Found by the review of b246a04.

A thread now copies at most 2 MiB of a block's far messages at a time, or those of one tile, and gives back any more at once. A block
whose messages exceed a chunk is laid out tile by tile, over as many chunks as it takes. `tests/unit/grid/crowded_block_test.cpp` shows both.

A block with over 2 MiB of far messages is scanned once more for each such copy. The format of chunks is unchanged. The messages for a single
tile still go into one chunk, which [may now be of any size](bug-crowded-tile.md).
