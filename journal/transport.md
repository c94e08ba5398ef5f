# Links: one loop, one socket for each lane, and strangers on an allowance

A worker has one core, and steps tiles in slices of a millisecond. Whatever moves its bytes has to share that core without
delaying either the bytes or the tiles.

All figures here are from loopback on a 32-core virtual machine that was busy with builds (load 20 to 70). Trust the
ratios, and only the large ones.

## The loop

One thread takes turns: ready sockets for up to a millisecond, the machine's answers, the machine's own work, and its
sends. Asio supplies readiness and timers only. The reads and writes are ours, so that a link can write many messages with
one system call, read a body straight into its final buffer, and give way after 512 KiB.

| | |
| --- | --- |
| a turn with nothing to do | 0.5 µs |
| waking after the due time, p50 / p99 | 50 / 301 µs |
| one link, 1 MB messages | 2.2 to 3.5 GB/s; 0.2 to 0.4 s of processor for each GB, at each end |
| a leader with 2,000 links each way | 16 MiB resident |
| the same, a message to and from each peer | 39 to 53 ms of processor |

The last line is why bulletins go down a tree: 2,000 writes take half a tick, however they are arranged.

## Socket options

The 64 KiB send buffer on the bulk lane and the 20 ms minimum retransmission timeout come from measurements on real
machines before this code existed, and were not measured again here. The short timeout needs Linux 6.15, and is
skipped elsewhere.

A silent partition is found by the kernel (keepalives each second until a link has been idle for 6 s, and a 3 s user timeout), not by messages of ours. The
kernel of a paused process still answers, so a pause breaks no link unless its buffers stay full for those 3 s. The test
makes a partition without privileges, by attaching a filter that drops every packet to the peer's socket.

This machine defaults to BBR. Reno cost less on loopback: 0.49 against 0.67 s for each GB, both ends together. That is
0.2 ms for a worker that sends a megabyte in a tick, so the choice of congestion control stays with the operator.

## TLS

| | plain | TLS |
| --- | --- | --- |
| one link, 1 MB messages (Reno) | 3.3 to 3.6 GB/s | 1.0 GB/s |
| processor for each GB, both ends | 0.5 s | 1.6 to 1.7 s |
| making a link, at each end | 0.05 ms | 0.8 to 0.9 ms |
| a leader with 2,000 links each way | 16 MiB | 137 MiB |

**A handshake first cost 3.6 ms**, or 7 s for a leader's 2,000 workers. I blamed OpenSSL 3.0's slow parsing of
certificates, and was planning session tickets. The profile showed generic elliptic-curve arithmetic instead: the machine's
OpenSSL configuration lists P-384 first among its groups. Links now prefer X25519, whatever the system's order.

**Reading ahead.** Records are encrypted and written in batches of 128 KiB. OpenSSL's own read-ahead shifts its whole
buffer after each record, so the batches are read outside it. I expected much of that. Copying fell from 19% to 16% of the
profile, and the throughput did not measurably change. The cipher is a third. This kernel has no kernel TLS to try.

## Strangers

A connection is a stranger until its hello is accepted. There are at most 4,096, each for at most 10 s, and the time spent on
them is charged to an allowance, and refunded if they prove to be members. The test flood is 5,000 connections a second, each
with a real TLS ClientHello, while a member makes new links.

| | thread's time | a member's new link |
| --- | --- | --- |
| a host beyond its allowance waits | 37% | 4 ms, rising to 382 ms as the queue grew |
| it is hung up on at once (chosen) | 14% | 3 to 10 ms |
| either, with the flood from the member's own address | 43%, 15% | refused while the flood lasts |

Waiting was not free: each waiting stranger had a socket and a timer, and the crowd pushed members out. The last line is
the limit of this defence. Links that exist already are not touched.

The first version charged wall-clock time without a cap. On reading it again, a process paused for 30 s in mid-handshake
would have turned everybody away for five minutes. No step is now charged more than 2 ms.

Since then the allowances have moved into a class that all listeners share: see [admission](admission.md).

## When a link breaks

This is the manual's text at 06e14771.

**A link breaks**, and all that waits on it is dropped, when:

- the other end closes it, or sends something malformed or with a wrong checksum;
- connecting takes 1.2 s, or TLS and the hellos take 10 s;
- the other machine acknowledges nothing for 3 s, or takes in nothing for that long while there is more to send;
- more than 128 MiB (`control`), 4 GiB (`tick`) or 512 MiB (`bulk`) is waiting. Frames on the `tick` lane do not count, since their sender keeps them anyway.

The next message dials again, at most ten times a second. A link that has not been used for a minute is closed.

## Fuzzing

Eight targets ran for 30 to 40 s each, from 100,000 to a million inputs. They found one fault, and not in a decoder of ours:
toml++ 3.3 reaches `__builtin_unreachable()` on a letter such as "ɴ" outside a string. `src/base/toml.hpp` mends it.
