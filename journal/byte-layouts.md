# The bytes on links and on disks

These are the layouts of wire version 16 and storage version 10. [The manual](../docs/reference/formats.md) has what a user needs of them.
Binary numbers are little-endian, and hashes are 64-bit XXH3. `make fuzz` feeds each decoder hostile bytes.

## Values

Messages and stored values are [MessagePack](https://msgpack.org), laid out by their C++ definitions in
`src/protocol/messages.hpp` and `src/protocol/log/log.hpp`.

| C++ | MessagePack |
| --- | --- |
| struct | an array of its members, in order |
| `std::variant` | `[index, value]` |
| `std::optional` | `[]` or `[value]` |
| `std::vector`, `std::array` | an array |
| id, enum, `Duration` | an integer; nanoseconds for a `Duration` |
| `Bytes` | nil: the bytes are the message's body |

A stored value is the storage version, as an integer, and then the value. A stored struct only ever gains members at its end,
and a variant alternatives, so an older value is read with defaults for what it lacks. An entry's hash stays that of its stored bytes.

## Links

A link is a TCP connection that carries messages one way, from the process that dialled it. There is one for each peer
and lane: `control`, `tick` or `bulk`.

**TLS.** With credentials, a link starts with TLS 1.3, and each end must show a certificate from the cluster's authority.
Nothing else decides membership: host names are not checked, and a member is trusted to be what it says it is.
On the `tick` and `bulk` lanes [within a machine](links-within-a-machine.md), the dialler offers the connection's name by ALPN. If the listener
chooses it, all that the dialler sends after the handshake is in the clear.

**The hello** is one line of printable ASCII, of at most 512 bytes:

    tickgrid VERSION BUILD CLUSTER SCENARIO LANE ADDRESS PROCESS CHECKSUM

`PROCESS` is random and hexadecimal, and [tells apart two claims to one address](bugs/bug-two-machines-with-one-name.md).
`VERSION` is decimal, and is all that is read of another version's hello. `BUILD` is the executable's GNU build id. If the
[build has shared libraries](../docs/operating/upgrading.md#what-a-build-is), a dash and a hash of their ids follow. `CLUSTER` is the hash of the cluster's id, and `SCENARIO` the scenario's fingerprint plus the ticks that have been added to it, both in hex.
`ADDRESS` is where the sender listens, and so where answers go. `CHECKSUM` is the XXH3 of all before the last space, in 16 hex digits.

The dialler sends its hello, and then sends messages without waiting for an answer. The listener answers a well-formed hello with its own, and never
sends anything else. If the first four fields differ, both ends hang up and log `link_refused` with the difference.

**Messages** follow, each as:

| bytes | holds |
| --- | --- |
| 4 | the size of the head: 1 byte to 256 MiB |
| 4 | the size of the body: up to 256 MiB |
| 8 | the XXH3 of two words: the head's XXH3 and the body's. A `ChunkPart`'s body counts as empty, since its chunk has a hash |
| 8 | the XXH3 of the 16 bytes above |
| | the head: a `Message`, which includes a marker's [subframes](../src/protocol/worker/frames/subframes.hpp) |
| | the body: a `Frame`'s batches, a `ChunkPart`'s bytes or a `QueryPart`'s [packed rows](../src/grid/windows/packed_rows.hpp) |

In a cluster of over 100 machines, a message for another machine is cut into pieces of at most 128 KiB, each of which travels as a `Parcel`
(`src/protocol/routing/messages.hpp`), [through other machines if need be](router.md#the-design). TLS and checksums cover each hop by itself.
All members share one certificate, so a parcel's word for its sender counts as much as a hello's.

## Batches

Frames between workers and checkpoint chunks are runs of batches. Each is for one block of 64 tiles.

| bytes | holds |
| --- | --- |
| 8 | the key of the block's first tile |
| 4 | what the items are: 0 one tile, 1 cell messages, 2 halo strips of sides, 3 halo strips of corners |
| 4 | the size of all the items |
| | the items |

- A **tile** is a tile record, below, as it is in memory but without its blank end, whose size is rounded down to 8 bytes. Its memo follows, if it has one.
- A **cell message**, which a model sends with `tile.send`, is a 4-byte place, `tile << 12 | row << 6 | column`, and one to four 4-byte words.
- A **halo strip** is the cells along one side or corner of a tile: an 8-byte place, `tile << 12 | direction`, an
  8-byte mask of the cells that are active, and then their halo fields: 64 values of each for a side, or one of each, padded to
  8 bytes, for a corner.

Between machines, a batch of up to 524,287 cell messages is **tight**. Its header is one 8-byte word, `(key / 64 << 19 | messages) << 1 | 1`.
Then come the low 16 bits of each place; their two high bits, four to a byte; zeros up to a multiple of 4 bytes; and all the words.
One or two messages follow that header in their plain form. A frame's head says what its batches weigh, which is 0 for tiles.

A tile's key is the Morton code of its column and row among tiles, x in the even bits, and `tile` above is the key's low six
bits. A strip's direction is that of its sender, as seen from its target: 0 west, 1 east, 2 north, 3 south, 4 north-west,
5 south-east, 6 north-east, 7 south-west.

A **tile record** (`src/grid/tiles/tiles.hpp`) has zeros in its gaps:

| offset | bytes | holds |
| --- | --- | --- |
| 0 | 8 | its digest: the hash of all from offset 64 to its blank end. With a memo, it is `hash_pair` (`src/base/hash.hpp`) of the hashes of offsets 64 to 703 and of the planes, and then of that and the memo's hash. It is checked whenever a tile arrives or is loaded |
| 8 | 4 | how many cells are active |
| 12 | 4 + 4 + 4 | nanoseconds that a step of it usually takes, that the last took, and that the model expects on top of the usual. No answer depends on them |
| 24 | 8 | the hash of its planes, if it has a memo |
| 64 | 8 | its key |
| 72 | 4 | 1 if it sleeps |
| 76 | 4 | how many bytes at its end are blank: zeros, which the digest leaves out |
| 80 | 12 x 8 | its share of the model's totals |
| 176 | 4 | the size of its memo, a multiple of 8. Always 0 in storage version 9 |
| 192 | 64 x 8 | the active cells: a word for each row, a bit for each column |
| 704 | | the model's `Cells`, a plane of 64 rows for each field, padded to 64 bytes |

A tick's digest is the sum of its tiles' digests, modulo 2^64.

A checkpoint chunk is kept **compressed** if that saves at least an eighth: `fe` and 7 bytes of `ff`, the size of its batches (8), and one LZ4 block.
Its entry in the manifest then says how many bytes that spares, which makes the manifest storage version 13.

Earlier versions kept it **sparse**, as tiles are still shipped: 8 bytes of `ff`, the size of its batches (8), a byte for each 256
bytes of them that is 0 if they are all zeros, and then the others.

## etcd

Only coordinators write to etcd, below the run's prefix. `INDEX` is 16 hex digits, and `PART` four: a value is cut into
parts of 128 KiB. The parts of a new base are written one at a time, between the entries.

| key | holds |
| --- | --- |
| `head` | a `Head`: who leads, where the log's base is, and where the log ends, with the hashes of the base and of the last entry; the log's size; and the run's name and id. Its own hash follows, as 16 hex digits |
| `log/INDEX/PART` | an `Entry`, with the hash of the one before, and its author: a number for one leader in one term |
| `base/INDEX/PART` | a `RunImage`: all that the log said up to that entry, and who wrote each entry |
| `scratch` | nothing. It is written to make a transaction a writing one |

`src/protocol/log/log.hpp` defines the entries, and [the journal](etcd-rot.md#how-the-log-is-written-and-read) describes the transactions.
An input whose key is a line break, `cancels ` and a number [takes the place of the part](inputs-in-parts.md#cancelling-parts) with that number among the inputs.
tickgrid deletes old keys but never compacts, because that would affect everybody who shares the etcd.

## A store's folder

| file | holds |
| --- | --- |
| `checkpoint-ENTRY-WORKER-PART-HASH.chunk` | batches: the tiles in a range of keys, and the messages on their way there |
| the same, with worker 4294967295 | zeros, with which a leader has tried whether the store takes chunks. No manifest names it, and it is removed with that checkpoint |
| `archive-ENTRY-WORKER-PART-HASH.chunk` | an `Archive`: old entries of the log, with their tick records |
| `owner`, `owner-copy`, `belongs-to-HASH`, `home` | whose folder it is: see below |
| `witness` | the furthest log position that the store has seen, and the essentials of the log up to there |
| `HASH.piece` | a piece of those essentials: the hash of the piece before it or 0 (8), and then text, to at most 32 KiB in all. It is named by the hash of the whole |
| `scenario-FILE` | on a lasting store, each file of the scenario's copy |
| `.partial-N` | a write in progress. It is synced, renamed, and the folder synced; one left by a crash is deleted |

A chunk's file starts with 48 bytes: `TG-CHUNK`, the storage version (4), the kind (4), the entry (8), the worker (4), the
part (4), and the size (8) and hash (8) of the rest. The witness is `TG-WITNS`, the storage version (8), the position's
index (8) and hash (8), the run's id (8), the entry's author (8), the essentials (48 or 80), and the hash of all that (8).
A witness without essentials is read too. It can contradict a log, but counts as a witness of one only once a leader has sent them.

The essentials are five texts, and then the saved tick (8), or -1. Each text is a chain of pieces, and is named by the hash of its last piece (8), or by 0 if there is none.
Since version 15 there follow two more texts, the last tick that a client may have seen (8), and 1 if the run is paused (8).
They are left out while a run awaits its upgrade, and the witness then has version 10.
A store syncs the pieces, then the witness, and then removes the pieces that it no longer names.

Since storage version 15, an entry that adds or retires witnesses of a run that has begun has a `WitnessChange`, and an image ends with the last of them.
It has that entry's index, how many former witnesses must witness it, the ids that joined and the locations that left. A later one with a quorum of 0 ends it.
Also since then, a `CheckpointOrder` may end with its portions, each `[writer, place of the copyset, slices]`.
A file `begun` has the run's id, a space, the hash of that id and a line break, both in 16 hexadecimal digits. The bare id of earlier versions is read too.

| text | holds | is on |
| --- | --- | --- |
| inputs | for each, its tick (8), the sizes of its key (4) and its JSON (4), and those two. If the top bit of the key's size is set, the hash of its body (8) follows; that is written only once a build of storage version 15 has the run. The planned inputs come first | every witness |
| lineage | a stored `Lineage`: the witnesses' ids, and the author of every entry | every witness |
| history | a stored `History`: the archives, the builds, the origin and the kept checkpoints | at least seven witnesses, if there are so many |
| saved, previous | the stored `Manifest` of each checkpoint. Its chunks may have moved since, and are found by name | the same ones |
| refusals | for each, a size (4) and a stored `RefusedInput`. They have no reasons once there are over 512 | every witness |
| records | likewise a stored `TickRecord` for each saved tick after the last archive | those that have the history |

## A snapshot

| file | holds |
| --- | --- |
| `inputs.jsonl` | the input log, as `GET /v1/inputs` gives it. It may end with inputs that were logged but never acknowledged |
| `records.jsonl` | the tick records through the snapshot's tick, one on each line |
| `manifest` | a stored `Excerpt`: the run's id, origin and builds, its inputs, and the checkpoint's `Manifest`. Since version 15, the last tick that a client may have seen, and in an amended one a `Past`, whose chunks are in `chunks/` too |
| `chunks/` | the files of the checkpoint, as a store has them |
| `scenario-copy/` | the scenario and its files. If there is a file `ticks`, it overrules the scenario's text, and is no part of the fingerprint. Nor is `edition`, which says [whose defaults its inputs have](fading-winds.md), and is 0 if it is absent |
| `snapshot.json` | written last: `format` (1), `complete`, `has_every_input`, the number of `inputs`, the `tick` or null, the `run`'s id, its `origin`, the `model`, the `scenario`'s fingerprint, and `files`, with the `bytes` and `xxh3` of each. Its `checksum` is the hash of the same text with an empty one |
| `unfinished-snapshot` | in place of that while it is being written: the tick |

Since storage version 15, each superseded run in an origin may end with the tick from which it had branched.

A branch's `beginning-copy/` has the snapshot's chunks, and `plan`: a line with the hash of the rest, and then a stored `Beginning`.
Since version 15 that may have a `Past`: kept checkpoints, which the founding names by the entries from 1 on, and archives of records alone, which it names by entry 1.
`Origin` has gained the tick of the last live input, and `Superseded` the number of inherited records and the places of dropped inputs.
After an amendment in the folder of an `up`, `plan-copy` is the same as `plan`. The file `tickgrid-workers` in the folder of an `up` has their number, threads and bytes of memory, as text.
The file `snapshots-folder` has the paths of the folders that may hold the run's `final`, with a zero byte between them.

## The owner of a folder

A store's folder, an etcd member's and the `--data` of a `node` each have a file `owner`, and the same again as `owner-copy`.
The checksum is the hash of the lines before it.

    role: store 2
    run: cluster-5f0c1d7a92b3e846
    scenario: 8d41e07c55a1f3b9
    checksum: ...

Beside them is a mark: an empty file, `belongs-to-HASH`, named by the hash of those four lines. If both files are lost, a process
writes them anew only if the folder's one mark is its own.

The run's name is the cluster's, up to any slash. `up` draws it when it first uses a folder, and adds a slash and a new number at
each launch. It also writes the path of the run's folder, as `home`, in the folder of each store and member. Such a folder is refused in any other
place, and in a copy of the run that reaches it by a link.

The run's id is drawn by the first leader. It tells apart two runs of one name, as when a `cluster/` folder is used again.
The supervisor of each member of etcd copies it from the head to `member/run`: 16 hex digits, a space, and their complement.
Before etcd is founded, each supervisor draws a number and keeps it as `lot`, in decimal. Their sum, which it keeps as `founding`, is in etcd's token, and so decides its cluster's id.

## Imported data

What a model imports (`include/tickgrid/pages.hpp`) becomes two files, which a scenario's copy has as `imported.index` and
`imported.pages`. The second is the pages, each an LZ4 block, end to end; only coordinators need it. The index is:

| bytes | holds |
| --- | --- |
| 16 | `tickgrid pages 1` |
| 8 | the hash of the rest |
| 4 + N, twice | the facts, then the attachment, each after its length |
| 24 for each page | its offset (8), its size packed (4) and unpacked (4), and the hash of the packed bytes (8) |

The cache in `~/.cache/tickgrid` has two more files for each import. `.notes` holds what it printed. The first line of `.sources` is a hash of the index, of the notes, and of each
source's path, inode, size, modification time and status change time. The paths follow, each ended by a zero byte.

## Endings

In storage version 15, an entry may have a `Parting`: `[stage, workers]`, or `[]` once the cluster is leaving no more. The stage is 1 when it has begun, and 2 when everybody is let go. An image ends with the last of them.

Beside the automatic snapshots, `records-RUN/records.jsonl` is the start of the next one's file of that name. `records-RUN/tally` has the number of its bytes that are durable, a space, their XXH3 in 16 hexadecimal digits, and a line break.
`records-RUN/gaps` has a line with the first and the last tick of each stretch that the run could not supply.

`ended` in a cluster's folder has the same line as `ending` in a data folder.

## Withdrawn ticks

In storage version 15, an entry may have a `Withdrawal`: `[first_tick]`. It adds a `Build` with the basis 3, whose `forced_at` is that entry.

A gateway's `published.synced` holds marks of 32 bytes: the tick, its fingerprint, the run and a hash of its inputs and builds. The hash of them all (8) follows.

In storage version 15, a `Manifest` may end with `is_unchecked`. An entry may have a `FollowsClock`: `[true]`, or `[]` once a launch no longer does. An image, a `History` and an `Excerpt` may end with the same fact.
