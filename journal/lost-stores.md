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

## Checkpoints and their copies

This is the manual's text at 06e14771.

1. Every 5 s by default, the leader logs an order for a checkpoint (`Checkpoints::order`). It normally picks the tick before the horizon. No worker can go beyond that tick
   until it gets a later seal, so none can miss the order. The order lists the copysets, each with at least two lasting stores, and names one replica of each shard as its **writer**.
2. At the boundary after that tick, each writer takes a copy-on-write snapshot of its tiles and its inbox (`src/grid/step/snapshot.hpp`). Jobs pack it into
   chunks while the ticks go on (`src/protocol/worker/checkpoint_writer.cpp`).
3. The writer uploads all its chunks to one copyset, if possible one with a store on its own machine. Two copies of every chunk go first, and the third copies
   follow (`src/protocol/transfer/uploader.hpp`). When two stores have synced each chunk, the writer sends the leader the list of them (`PartStored`).
4. The leader waits until it has every writer's list, the tick is recorded, and the previous manifest is witnessed. It checks that the chunks cover the keys
   and add up to the published digest and ledger. Then it logs the manifest, and the tick is saved (`Checkpoints::save`).
   A large manifest is spread over several entries, which seal ticks as usual.
5. When that entry has been witnessed, the leader logs that too (`LogLossGuard`). Only then does the `saved_tick` that clients see advance.

After a shard is lost, the leader makes a new table from the loads in the manifest, for whichever workers there are (`src/protocol/coordinator/recovery/recovery.cpp`).
They load their ranges and replay as fast as they can, even in a paced run. No periodic checkpoint begins during the first attempt at a replay.

Each store's heartbeat names the chunks that it cannot vouch for, and from those the leader counts every chunk's sound copies by
machine (`chunk_copy_counts.cpp`). It gives a chunk more homes until three machines that are staying hold it, and only then retires a store that
is silent, has a dead disk or is leaving (`chunk_placement.cpp`). For one that is leaving, two machines must do if only two stay. If a chunk of the saved tick is down to one copy, a checkpoint is ordered at
once: of the same tick, if the run rests on it. Before a `save` or a `stop` confirms a tick that was saved earlier, the stores read it again.
If none of its own stores can supply a chunk or an archive, the leader asks all the others, retired ones too, and lists it on any that
still has the file. A saved tick is given up only once its own stores have all denied having some chunk, and each of those others has denied it too
or has not answered for 20 s.

- **Without a quorum of the stores**, the run halts within about 3 s, and no input, save or pause is acknowledged. If three or
  more remain, it copies the chunks of the rest after 20 s and goes on, unless they are fewer than half and its leader changes, a listed store's `node` restarts, or a new store came in the instant of the loss.
  Otherwise, `forget` the lost ones' machines, or start empty stores under their ids.
