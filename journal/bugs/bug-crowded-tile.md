# One tile that was sent, or sent, over 256 MiB of messages ended the run

**How it showed.** If one tile was sent over 256 MiB in a tick, every checkpoint raised the alarm "a chunk has the wrong size". If one tile sent as much
to one worker, the sender died, again after each rollback. Found by the review of b246a04.

**Cause.** A chunk holds whole tiles with their messages, and stores took no chunk over 256 MiB. A thread's outbox was emptied only between two tiles,
and a link takes no message over 256 MiB.

**Fix.** A chunk may have any size, since it travels in parts anyway. A store takes in one chunk over 256 MiB at a time, and gives it memory only as it
arrives. The outbox is emptied after every 262,144 messages of one tile.

**Test.** `tests/cluster/test_crowded_tile.py` saves such a tile and resumes from it, and `CrowdedBlock.WhatOneTileSendsLeavesInBuffersOfBoundedSize`
weighs the buffers. Both fail without the fix.

**Cost.** A store needs the memory to hold such a chunk, and 2.5 times that for a moment while it grows.
