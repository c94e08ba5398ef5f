# A link within a machine is authenticated, and not encrypted

## The problem

One of a chunk's three copies goes to the store on the worker's own machine. It never left the kernel, but it cost as much processor time as the others: the cipher at both ends,
four more copies, and OpenSSL's work for each record of 16 KiB. So did the frames between two workers of one machine. [The target](checkpoint-cost.md) for a checkpoint is 3 processor seconds for each GB.

## Options

| option | verdict |
| --- | --- |
| The worker writes the store's files | It saves most. But two processes would own one folder, with its lock, its failed syncs and its pruning, and the simulator would have to know |
| The chunks lie in shared memory | Shared memory has no huge pages by default, and a file's header of 48 bytes would need room before each chunk. Whose budget holds it is unclear too |
| A Unix socket | Cheaper than TCP by perhaps 0.2 for each copy, which we did not measure. It needs a second listener with its own bounds on strangers, and has none of the timeouts and counts by which stalls are found |
| **The same TCP link, in the clear after TLS's handshake** | Chosen. Admission, refusals, stalls and breaks stay as they are, and so do the protocol and all that is stored |

## Why it is safe

Both ends show their certificates, as on any link. The dialler offers a name for its connection by ALPN: the kernel's boot id, the network namespace, and both addresses and ports.
The listener accepts it only if it has the same name for its own connection, and TLS authenticates that agreement. The two members then hold the two ends of one connection within one kernel.
Through a proxy or a tunnel the names differ, and everything stays encrypted.

A name is offered only on loopback, or between one IPv4 address and itself. Linux drops a packet from outside with such a source, unless `accept_local` or `route_localnet` is set. It does not for a machine's own IPv6 address,
so those links stay encrypted. To read loopback traffic takes `CAP_NET_RAW`, which ordinary users lack. The control lane, with the inputs and the orders, is always encrypted.

A bulk link within a machine also has no small send buffer, and uses Reno, since there is no queue to keep short.

## What it gained

By [the earlier method](checkpoint-cost.md), over 150 ticks with three checkpoints and no moves, on a shared machine. All four runs of a row ran at once.

| seconds for each GB | before: stores; workers' loops | after |
| --- | --- | --- |
| with AVX-512 | 2.3; 1.5 | 1.8; 0.9 |
| held to AVX2, so with OpenSSL's own cipher | 3.4; 2.3 | 2.1; 1.0 |

With AVX-512, three more pairs of the new build gave 3.1 to 3.5 in all. 7f33610e and ca4ffaee then took turns three times on a quiet machine without it, with two pairs each time.
Those ran 240 ticks, with the first checkpoint's page faults. Packing is left out everywhere, since the stepping threads' noise, from -2.4 to 2.9, hides it. An earlier profile gave it about 0.3.

| seconds for each GB | stores | workers' loops | both |
| --- | --- | --- | --- |
| 7f33610e | 4.7 to 5.5 | 3.5 to 4.0 | 8.3 to 9.3 |
| ca4ffaee | 2.8 to 3.4 | 1.4 to 1.5 | **4.1 to 4.8** |

So **the target is still missed**. What is left is two copies in the kernel and its waking of threads, about a half; the files, a quarter; and the store's own copy and hash, and the protocol.
The hash stays, since nothing else checks a chunk's bytes on their way. Parts of 1 MiB in place of 256 KiB gained 0.11 to 0.17 in three pairs, and were not kept, since windows on slow links would have had to be tuned again.

**These runs are of `up`, whose three stores are all on one machine.** In a cluster only one copy is, so it gains a third as much: on 12 real machines the stores took 3.5, against 3.7.
Without checkpoints, the workers' loops took 0.84 and 0.76 of their time before.
