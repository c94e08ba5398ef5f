# Fewer bytes for each save

## The problem

A shard's checkpoint, of size S, left its writer's machine twice. With two replicas one of them sent it all, so its link carried twice the mean.
Once [saves yield to the ticks](saves-that-yield.md), those bytes decide how old the saved tick is.

| bytes that leave a machine | before | now | the least that outlasts two lost disks |
| --- | --- | --- | --- |
| one replica | 2 S | 2 S | 1.25 S, with the parity of four chunks |
| each of two replicas | 2 S and 0 | S/2 and S/2 | the same |
| S itself, for a wildfire | 1 | 0.46 to 0.66 | |

## LZ4

The last chunks of three runs, on one core. Sizes are shares of what was stored before, which was sparse: without its runs of zeros.

| | `fire-125m`, tick 499 | `ordinary`, tick 1199 | `storm-42m`, tick 619 | seconds for each GB, first column |
| --- | --- | --- | --- | --- |
| stored before, MB | 83.4 | 2.4 | 279.1 | |
| LZ4 of the sparse form | 0.462 | 0.659 | 0.942 | 0.84, after the sparse copy |
| **LZ4 of the plain form** | 0.463 | 0.659 | 0.942 | 0.88; 0.18 to undo |
| the same with acceleration 4; 16 | 0.486; 0.527 | 0.707; 0.780 | 0.942; 0.943 | 0.70; 0.45 |
| LZ4 after a shuffle of 4-byte words | 0.433 | 0.674 | 0.949 | 0.82, after the shuffle |
| **as built**, MB | 38.6 | 1.6 | 275.2 | |

- LZ4 finds the zeros by itself, so it replaces the sparse form for chunks. Moved tiles stay sparse, since they are packed between two steps.
- We expected the shuffle to win on planes of numbers. It gains 6% on one fire and loses 2% on the other.
- Acceleration saves 0.2 s a GB, and adds 5% to bytes that each cost [several seconds a GB](checkpoint-cost.md).
- The storm's cells are noise, and to find that out takes LZ4 0.38 s a GB. So eight samples of 16 KiB are tried first, which is a thirty-second of a chunk.
  A chunk is compressed only if that saves an eighth. **The storm gains nothing from this part.**

Stores never look inside a chunk, and every reader goes through `make_dense`, which knows all three forms. So repairs, scrubbing, snapshots, exports and rebuilds needed no change.

**Cost.** A task that packs a chunk of a wildfire takes about 3 ms longer.

## Both replicas write

Each replica packs the whole shard for the store on its own machine. The first lists the lower half of the keys and the second the upper, and each sends its own half to a third store.

**The chunks must match.** A prototype let each replica keep chunks of its own, but nothing could then read the partner's. To list two cuts of one shard would have touched every reader.
So the chunks are made identical, and a manifest is as before: one hash, three stores. Three things differed between replicas.

| what differed | now |
| --- | --- |
| how the messages were batched, which also moved the cuts | each block's messages are merged, in every chunk |
| the order of the messages | sorted, only in shared parts |
| the times that each tile's steps took | cleared, only in shared parts. The manifest still has them by range, and the first step after a load measures them again |

**Only speed rests on that.** A chunk's quorum is its writer's own store and the third, which both got it from that writer. If the partner packed other bytes, its file has another hash, and its store fetches the listed one.
The halves are cut by the tiles' sizes, which the digest covers. So a pair's machines are never a quorum (guarantee 34), and the manifest's checks are unchanged.

**The rest of the copyset stands by.** A copyset of only two stores would have been simpler, but one frozen store would then fail the checkpoint. So a writer has its usual three. The last copy is begun if a store
fails or is silent, or when its time comes, and it is dropped at the quorum. With three zones, the one that stands by is in the partner's.

One replica writes alone if the other is behind, slow or without a lasting store, after a failed attempt, and when a saved tick is saved again.

**Cost.** Both replicas pack, hash and compress the whole shard, so that work doubles. The loss of either fails the checkpoint under way. The halves are equal before compression: in small
simulated shards one replica sent up to 62%. If a save is hurried or late, a copy that stands by may be sent in vain.

## The race

The branch `copies-stripes` has a prototype of parity stripes, and both harnesses: `bench/stripes_race.sh` and `stripes_race_test.cpp`. A chunk goes to its writer's own store and to one of the five that follow in a ring.
The parity of four chunks, by ISA-L, goes to the fifth. The rival has [even copysets](saves-that-yield.md), and the same saves that yield.

**On the rig**: eight machines of one core each, three rigs at once on a quiet host of 32 cores, three runs each. Every tick of all 18 runs had its golden totals.

| | link, Mbit/s | oldest saved tick, s | saves | worst lag, s |
| --- | --- | --- | --- | --- |
| `storm-42m`, **the third copy** | 120 | 30.8, 24.9, 31.6 | 8, 9, 8 | 0.01, 0.00, 0.01 |
| stripes | 120 | 21.1, 19.8, 24.4 | 11, 11, 11 | 0.00, 0.19, 0.00 |
| **the third copy** | 100 | 55.1, 41.9, 41.1 | 6, 7, 8 | 2.5, 2.0, 3.8 |
| stripes | 100 | 29.9, 34.4, 23.9 | 9, 8, 9 | 0.8, 2.2, 0.0 |
| `storm-21m` with two replicas, of which one writes | 120 | 36.5, 26.8, 35.3 | 7, 9, 8 | 0.01, 0.01, 0.59 |
| **both write** | 120 | 12.4, 15.7, 12.3 | 14, 14, 14 | 0.01, 0.01, 0.01 |

**In the simulator**: a steady fire on the same eight links of 120 Mbit/s, one seed. No tick was late.

| oldest saved tick, s | frames take 26% of the links | 49% | two replicas, 13% |
| --- | --- | --- | --- |
| the third copy, from one writer | 19.7 | 35.4 | 17.6 |
| stripes | 12.4 | 21.7 | |
| both replicas write | | | 7.7 |

**Both replicas writing takes over half off the saved tick's age. Stripes win too, by about a third, but are not in the product.** Without them one replica misses the target of 30 s in two runs of three, by under 2 s.

The prototype writes the parity, and waits for it, so its times are fair. But no manifest lists it, so two lost disks would lose the tick. To be safe it needs all of this:

- The manifest lists each stripe. The census then counts a chunk as whole with two copies, if its stripe's parity and siblings are on other disks.
- A chunk that has lost both copies is rebuilt on the parity's store, before the leader gives the tick up. A reader then only waits, as for any repair.
- Any lost or leaving store turns its stripes back into three copies. That is simpler than making new parity, and the next save is striped again.
- `snapshot --stores` and `verify` decode, since they have no leader. Kept checkpoints get three copies.
- A chunk's two copies are in different zones, and the ring has six lasting machines. Smaller clusters keep the third copy, so both ways stay.
- Debian has ISA-L only as a shared library, and the program is linked statically. One parity is an exclusive or, which needs no library.

That adds a second kind of durability to the part of the protocol where a mistake loses data. Build it if real machines show that the third copy misses by much more than the rig does.

## Tests

`saved_copies_test.cpp` checks after every event that each chunk of the announced tick is on three disks and in every zone. It also cuts the power, and empties two disks or a zone, at four moments of a save.
`test_fault_shared_saves.py` does those three to real processes under load. `test_shared_saves.py` shows that a wildfire's replicas pack the same bytes.

**A test was changed.** `Replicas.AreNeverTheQuorumOfAnyChunkWhichStillGetsThreeCopies` demanded that no chunk be uploaded to both machines of a pair. It now demands that of the uploads that the chunk's writer hears of, which alone make its quorum.
