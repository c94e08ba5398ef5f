# What a checkpoint costs the processors

## The problem

A checkpoint took 8.8 processor seconds for each GB of chunks, with its three copies over TLS. A program that does nothing else takes 1.7. The target was 3, and **it is missed**.

The method: `peak-2b`'s plateau scaled to 30 million cells of one round, on 3 workers of 2 threads, beside the same run without checkpoints. We take the difference in the
scheduler's time for the workers and the stores, over the bytes that one store wrote. The machine was shared, so only programs that ran at the same time can be compared.

| seconds for each GB, under `perf`, one run each | before | after |
| --- | --- | --- |
| sockets, and waking for them | 1.9 | 1.6 |
| AES-GCM, six times | 2.0 | about 0.5 |
| files: creating, writing, two syncs, deleting | 1.4 | 1.3 |
| copies | 1.0 | 0.6 |
| hashes | 0.5 | 0.2 |
| packing, TLS's records, the protocol, `malloc` | 2.0 | 1.9 |
| **all** | **8.8** | **6.1** |

Without the profiler, and without packing, two pairs gave 6.7 against 4.8, and 5.6 against 3.8.

## What we changed

| change | its gain by itself, in seconds for each GB |
| --- | --- |
| AES-GCM from ipsec-mb, on 512 bits | 1.6, in one pair. Frames and etcd's links get it too |
| chunks are written from their own pages, 4 MiB at a time on a fast disk | 0.3 to 0.8 on the disk's threads, in three pairs |
| the link's checksum leaves out a chunk's bytes, which have their own hash | 0.3 in the profile. It is lost in the noise of whole runs |

**The cipher.** OpenSSL 3.5 has the same speed, but Debian 12 has 3.0. Building our own OpenSSL would need a download outside Debian, and its security fixes would be ours to follow.
Debian has ipsec-mb, so that is given to OpenSSL as a provider of one cipher. The handshake, the keys, the nonces and the records stay OpenSSL's, and a test compares the two ciphers' bytes.
Its public interface links all of its algorithms, which adds 12 MB to the program and 3 MiB to a store's resident size. It is used only on processors with AVX-512 and VAES, since version 1.3 has nothing wider than OpenSSL's for others.

## What we did not build

| option | why not |
| --- | --- |
| Encrypt a chunk once, and send it over plain TCP | It needs keys and nonces of our own design. With the faster cipher it would save about 0.2 |
| Our own TLS records, with keys exported from OpenSSL | It saves four copies within the cache and OpenSSL's work for each record, perhaps 0.6. It is cryptography of our own |
| The first copy without a socket | It is the largest step left: a third of 3.3, or 1.1 by this profile. But `up` treats its stores as other machines, and between real machines a copy on the network cost ten times one on loopback. The worker would need a disk, or to share memory with the store, and the simulator would have to know |
| Chunks of 16 MiB | Most of the files' cost is for each file. But a packing task would keep a tick waiting four times as long, and the stores' memory rose from 100 to 260 MiB in a trial |

To reach 3, the last two are both needed. The first copy has since been [freed of its cipher](links-within-a-machine.md), though not of its socket.

## The stores' memory

Stores had seemed to take 1.5 times the memory of 897f3e2. All of the difference is chunks that wait for the disk, of which a store took up to 64 MiB. In unpaced `valleys-120m` on 4 workers of 6 threads,
three stores ask nearly as much of one disk as it can write. Since the quorum's copies go first, they ask a third more for half of the time, and the queues fill more often.

| the three stores' peak memory, MiB, in turn on an idle machine | | of which waiting for the disk |
| --- | --- | --- |
| 897f3e2 | 132, 267, 349 | |
| with the quorum first | 310, 353, 349 | 202, 227, 223 |
| the same, with all copies at an even rate | 160, 364, 175 | 73, 230, 77 |
| the quorum first, a queue of 24 MiB, and the changes above | 157, 173, 163 | 66, 77, 61 |

The disk is given four chunks at once, so a longer queue buys nothing, and the bound is now 16 MiB. Partly received chunks took 45 MiB in every run, and nothing was repaired.

## What went wrong

- We expected interrupted uploads, or repairs that race the last copy, to be the stores' memory. Neither was.
- A direct `writev` is refused if one of its pieces is unaligned, even an empty one. The first version so failed on every small chunk, and halted the run.
- `std::ranges::copy` in place of `memcpy` made the disk's threads twice as dear for unaligned bytes, and spoilt the first timings.
- On an idle machine with AMD's Zen 3, which has no AVX-512, the cipher is OpenSSL's own. Without packing, a checkpoint there took 8.7, 8.1 and 9.4 before, and 6.5, 7.0 and 6.3 after.
  Its noise is large: runs that differed only by the unused cipher were up to 1.7 apart.
