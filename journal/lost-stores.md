# Doing without a store

**Problem.** After 20 s of silence the leader replaced a store by another in the lists of all its chunks. Reading that, we
suspected what happens when a whole copyset is away: all three are replaced, the new stores have nobody to fetch from, they
truthfully deny having the chunk, and the run gives up a saved tick of which three sound copies exist. No simulated fault
was that long. A new one, which keeps one chunk's stores away for 30 s and kills a worker, failed 10 seeds of 1,472: eight
gave up a saved tick, and two lost an archive.

**Options.**

1. *Replace a store only while another says that it holds all its chunks.* One seed in 2,000 still lost an archive: that
   store's copy had rotted since it last looked, and the two sound ones were then no longer listed.
2. *Add the new store, and strike off the old only once three others hold the chunk.* Chosen: no seed in 2,000 fails, and 48
   of them find a chunk a new home. A list may be longer than three for a while, and stays so if the old store returns.

**The price.** If all three disks are really gone, the run waits rather than going back to an older checkpoint, until an
operator starts those stores empty. Only a person can know that they will not return.
