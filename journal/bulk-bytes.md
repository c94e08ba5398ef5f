# Bulk bytes travel within a window that follows the delay

## The problem

A checkpoint is three copies of all state every five seconds: 120 MB from a worker that holds 40. It shares each link with
the tick's frames, and a frame that waits behind it makes a tick late. The links range from loopback to 100 Mbit/s, and nobody
tells us which we have. Probes on real machines, before any of this was written, had shown that a limit on the rate does not
protect the tick, and that a small bound on the bytes in flight does.

## Options

`tests/unit/protocol/transfer/bulk_bytes_test.cpp` runs the real uploader and stores over simulated links, on which all that a
machine sends passes one queue. Each writer uploads 40 MB to three stores, and sends a small frame every 7 ms. The figures are
simulated time: seconds until every chunk counts, then the median and the worst delay of a frame.

| bytes in flight to each store | 100 Mbit/s | 500 Mbit/s | 4 writers on 220 MB/s, 2 ms, one store local |
| --- | --- | --- | --- |
| the machine's cap alone, 12 MiB | 9.3 s, 948 / 961 ms | 1.9 s, 189 / 192 ms | 1.5 s, 35 / 38 ms |
| a fixed 64 KiB | 9.6 s, 14 / 16 ms | 1.9 s, 2.4 / 3.5 ms | 2.0 s, 1.6 / 3.5 ms |
| **aiming at 6 ms of queueing** | 7.5 s, 7.5 / 14 ms | 1.9 s, 6.1 / 7.7 ms | 1.4 s, 6.3 / 8.0 ms |

A fixed 64 KiB does well on these three links, and delays frames less than we do on two of them. We chose the window because
its cost is the same few milliseconds on any link and for any number of senders, while a fixed amount queues more with each
sender, and carries only 64 KiB in each round trip however fast the link: that already shows in the last column.

The window is LEDBAT's idea. The shortest round trip to a store is taken for the empty link, and the best trip of each round,
less that, for the queue. Well under the target the window grows by a quarter each round, near it by 4 KiB, and over it
it shrinks in proportion. Senders behind one bottleneck see one queue, so the machine's budget needs no process to keep it.
The best trip of a round is used, not the mean, because both ends look at their sockets only every millisecond or so.

Each store has its own window and queue. With the third store frozen, the quorum came after 1.3 s at 500 Mbit/s, which is
what two copies take. Two seconds after a chunk counts, its memory is freed, and a store that still lacks it fetches it from
the others. After a stall of one second, the last column took 2.3 s: the stall, and nothing more.

## What went wrong

- The first window started at 32 KiB and grew by half each round. At 100 Mbit/s it overshot, and a frame waited 29 ms.
  Starting at 16 KiB and growing by a quarter gave 14 ms, and cost nothing on the faster links.
- At 100 Mbit/s the three windows do not settle on equal shares. That is why the quorum comes early there, and why
  the third copy of some chunks is left to repair. We have not tried to even it out.

## When uploads may go

Three rules used to decide this: a share of each period, an override that opened the windows while the run was behind, and the withdrawal of a
checkpoint while a slow machine was emptied. The override turned one delay into growing lag. One rule is left (`TickLoop::may_upload`). Uploads get the time
between ticks. Once a checkpoint is overdue they may go at any time, except while their machine is emptied for a slow link. The window always applies in a paced run, but
[it opens as the checkpoint grows later](bug-full-links-starve-the-saving.md).

`storm-120m` on 24 workers behind 200 Mbit/s links, to tick 450, had 44 to 62 late gaps at c836766. With this rule and the new relays it had 0 and 1. We did not need
a cost for link time in the balancer, which had been the other candidate, and which we suspected of doing harm on real machines.

On 80 real machines at 2 billion cells the saved tick still grows 21 to 26 s old, where we want 20. Neither a queueing target of 20 ms (23 s), nor a least window of 1 MB
(21 s), nor an earlier deadline (25 s) changed that much. The fullest worker has about 340 MB, and sends two copies beside 100 MB/s of frames, so we think that its link is the limit.
Sending one remote copy first, and leaving the other to repair, is the next thing to try.

A window of a single part used to shrink on every slow round trip, so jitter alone kept it at its least size, and a repair in the simulator missed its deadline. It now shrinks
only if the last eight trips were all slow.

## Not measured here

Real TCP adds its own queue and its own back-off, and on loopback the stores' processors and disks are the limit, not the
window. The simulated link has neither.
