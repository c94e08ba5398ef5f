# The state machine counts payloads by their headers

## The problem

In `ridges-2b` the worker's loop worked for 66 ms of each tick, while seven cores waited for it. On [the rig](halving-the-tick.md#the-rig), 37% of its samples were in three
functions that walked batches. A received frame was walked five times there: to meter it, to size its plain copy, to make that copy, to weigh it, and to weigh the inbox.
A sent one was walked to meter it. Each header leads to the next, and the bytes were cold, so each batch cost a miss of the cache.

The sent log also grew on the heap by all that a tick sent. That took 2,000 page faults a tick, and a tenth of a real machine's processor time.

## Options

| | judgement |
| --- | --- |
| Unpack on the stepping threads, when the inbox is indexed | It keeps the copy. A checkpoint shares the inbox with the step, so it would need a second copy, or a lock. Not built. |
| **Read the tight form where it lies** | No copy, and a fifth less memory. Only one loop, `for_each_cell_message_in`, knows both forms. |
| Index what has arrived while waiting for the last neighbour | Parsing and sorting take 6 ms of processor time, which is under 1 ms on eight threads. The machine that everybody waits for has no such wait, and the others would pay in wake-ups. Not built. |
| Carry the plain size too | Only the link's meter wanted it. That now counts the bytes that the link really carries. |
| Sort each batch, and send the differences between places | Of a message's 6.25 bytes, four are the model's. It could save a tenth, for a sort at the sender. Not built. |
| Free the sent log in a job | It moves the frees, and leaves the page faults. |
| **Keep sent buffers in huge pages** (`SendArena`) | One more copy on the stepping threads, from a buffer that is still in the cache. The pages are warmed beforehand and used again, and a save frees one for each 2 MiB. |

## What we built

- A frame, a subframe and a piece of a replay carry their **weight**, which is 0 for tiles. The thread that made the buffer has measured it. A weight that is impossible for the size
  is refused on arrival, and any other false one when the batches are indexed.
- A tight batch has a header of 8 bytes in place of 16, and is padded to whole words, so it can be read in place.
- The arena is used once a tick has sent 256 KiB, while the sent log is kept and has room for 64 MiB. A page lives as long as any of its buffers. That suits a log, which
  drops whole ticks in order. It would not suit the frames that are kept for one lagging replica.

## What each gains

Processor time on the rig, for one tick and machine, on a crowded host. The bytes vary from run to run with the table.

| | sent, KiB | loop, ms | stepping threads, ms | their page faults |
| --- | --- | --- | --- | --- |
| before | 6,818; 8,141 | 43.7; 34.6 | 324; 277 | 1,946; 2,026 |
| weights in the headers, and tight batches read in place | 7,708; 7,930 | 24.0; 21.4 | 305; 259 | 1,934; 2,135 |
| and the arena | 10,330 | 26.3 | 250 | 677 |

Of the loop's samples that are left, a tenth are in the protocol and the host. The rest are the sockets, TLS, the envelopes' checksums and their allocations.

## Memory that went back too soon

On 50 real machines, the slowest spent more on zeroing fresh pages than on the model. Three things gave back memory that the next ticks needed.

- The heap kept only 12 MiB free. It now keeps a 32nd of the worker's limit, up to 256 MiB, while over half of that limit is unused.
- Spare pages that lay idle for 12 s were released even if they were expected for the next checkpoint, and were then warmed again.
- The sent log's pages lie idle just after a save. It now expects to grow as far as it did before.

On three machines of the rig, with a save every 15 s, a worker's page faults fell from 706 a tick to 78. The price is a resident size that stays at its recent peak while ticks run.
The log must still touch new memory until its first save, and whenever a save takes longer than the one before.

## What the loop still touches

- With forwarding, it joins a marker's subframes and copies them apart again. A subframe has at most 16 KiB of messages, or 32 KiB under a router.
- It parses the messages that it drops for lack of memory, to say where they were going. That tick is rolled back anyway.
