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

**The problem.** Uploads got the time between ticks, and any time once they were overdue, but always within the window. Ticks that fill a link keep its queue long, so
the window stayed at its least size. With `storm-120m` on 24 workers behind 200 Mbit/s links, nothing was saved after tick 380 of 900. Unpaced runs had a rule of their own
that kept the windows open. And on 80 real machines, whose links had room, the saved tick was 17 to 21 s old, all of which a rollback replays.
Three rules used to decide this: a share of each period, an override that opened the windows while the run was behind, and the withdrawal of a
checkpoint while a slow machine was emptied. The override turned one delay into growing lag. One rule is left (`TickLoop::may_upload`). Uploads get the time
between ticks, and [some of their slack](younger-saves.md). Once a checkpoint is overdue they may go at any time, except while their machine is emptied for a slow link. The window always applies in a paced run, but
[it opens as the checkpoint grows later](bugs/bug-full-links-starve-the-saving.md).

| option | result |
| --- | --- |
| open the windows while a run is behind, as c836766 did | One delay became growing lag: 44 to 62 late gaps to tick 450, and 11 s behind. |
| a queueing target of 20 ms, a least window of 1 MB, or an earlier deadline | On the 80 machines the saved tick was 23, 21 and 25 s old, so none of them helped. |
| upload at once in a paced run | A save at the peak of `valleys-120m` took 2 to 2.8 s instead of 4. But it about doubles the bytes in each tick on real machines, where the network's tunnel uses the workers' cores, and it seemed to break a simulated test of a capped link. |
| give the quorum to whichever stores are quickest | It needs a rank for every copy at every moment, and two remote stores can take a chunk that a local store should have had. |
| **one throttle: the quorum first, and a deadline** | See below. |

`UploadThrottle`, in commit 1759953, has three rules, for paced and unpaced runs alike. Today's uploader takes only [the first](replicas-merged.md#the-quorum-first). The deadline
of 25 s was not kept, because the leader evicts a worker whose upload is 15 s in arrears.

1. The two copies that make a quorum are spread over the first half of the upload's time, and the third copies over the second half. A copy on the worker's own machine is always among
   the first two, so the network carries one copy in each half, at the same rate as before, and the tick is saved in half the time. The two other stores take turns to be last.
2. Uploads fill their windows between ticks. A chunk that has no quorum when the time is up may use the steps too, since the busiest worker has little idle time.
3. Each store is guaranteed the steady rate that would complete the quorum by a deadline, whatever its window. In a paced run the deadline is 25 s after the quorum's last turn, and in an unpaced run it is that turn itself.
   A worker that is being drained drops its deadline, because the hand-over needs its link and the checkpoint is ordered again once it has left.

The price of the first rule is that a saved tick has only two copies for some seconds. The checkpoint before it is kept until the third copies exist. A store whose copies are late
fetches them itself, but not while uploads of that checkpoint are still arriving.

**What went wrong.**

- Third copies could use the steps too at first. A machine whose link had just been capped then sent them with the windows of its fast link. That lengthened the ticks, and made its link
  look three times slower than it was, so its tiles left in slices that were too small. In the simulator the last late tick came 15.1 s after the cap, against a limit of 15 s. It now comes after about 12.5 s.
- The copies that this machine could not send were repaired, and half of those repairs read from its own store. The leader now tells the stores which of them are in quarantine. That gained 0.6 s.
- We had written that the balancer needed no cost for link time. With the throttle alone, none of three runs of `storm-120m` behind 200 Mbit/s links finished its 90 s within 150 s, and none of three without
  the throttle finished within 120 s. We kept no logs of them, and did not find the cause. With three more changes all six runs finished within 120 s. We did not time those changes apart.
  A shipment that waits behind messages no longer halves its link's budget.
  The part of the median round trip that the steps do not explain is added to the tiles' costs. And a link is called slow only if it takes three times as long as the median for each byte, where it was twice.

[earlier-runs.md](earlier-runs.md#one-machine) has the result: saving goes on, but the late gaps and the lag miss their targets. On 300 one-core machines the throttle made the saved tick younger, 10.2 s against 12.8, in one run of each.

A window of a single part used to shrink on every slow round trip, so jitter alone kept it at its least size, and a repair in the simulator missed its deadline. It now shrinks
only if the last eight trips were all slow.

## Stores change places for the quorum

Windows behind one link do not get equal shares. The store with the larger one finished its part of the quorum, and then spent that share on last copies. With a local store at 2.5 MB/s the quorum took 23.7 s,
where 16 s is the least, and a test that allows 22.4 s failed after an unrelated change. A store that is about to begin a last copy now first takes over a chunk that a busy store has not begun, unless that store is local or alone in its zone.

| seconds to the quorum | before | after | least |
| --- | --- | --- | --- |
| 2.5 MB/s, without and with a local store | 37.4, 23.7 | 32.8, 18.9 | 32, 16 |
| 12.5 MB/s | 8.0, 4.0 | 6.8, 3.2 | 6.4, 3.2 |

All three copies take as long as before. To hold last copies back instead would have let one slow store hold up the quorum. They now [wait for a bounded time](younger-saves.md#the-end-of-a-save-on-a-slow-link).

## A least rate for repairs

In seed 1924 the last checkpoint's missing copies took over a minute. Answers to queries, which have no window, kept 1 to 2 s of queue on two links of 100 Mbit/s.
A window shrinks whoever has filled the queue, so each repair moved 16 KiB in a round trip, which is about 10 KB a second. The stores also took each other for silent, and one
repaired the older checkpoint first. We suspected those two, but they were symptoms.

| change, on that seed at f9dfb13 | from the last save until all copies exist |
| --- | --- |
| none | it fails |
| a timeout of 10 s, so that no fetch changes its source | it fails, with either order of the checkpoints |
| the newest checkpoint first | 29 s |
| a window of at least 128, 256, 512 or 1,024 KB for each second of waiting, for each source | 44, 75, 56 and 17 s. The last would overfill a link of 1 MB/s |
| **a request for at least 64 KiB every 100 ms, for all sources together** | 12 s |

Each change makes the seed run differently, so these figures are rough. `repair_rate_test.cpp` isolates the effect: behind a queue of 0.2 or 1.5 s, 4 MB took 49 and 99 s,
and with that rule 6 and 10 s. On an idle link nothing changes. One such part takes 5 ms at 100 Mbit/s, which is within the window's target.

**That rule was only in commit 1759953.** The released fetcher has [another fix of the same symptom](bugs/bug-slow-repair-on-a-slow-link.md): the newest checkpoint first, and a window of 64 KiB once a copy is 10 s overdue.
It is slower behind traffic that does not yield, where the same 4 MB take 20 and 86 s. But it bounds its own queue, whereas a least rate of 640 KiB a second asks for more than a link under 5 Mbit/s can carry.
So an overdue repair now measures the link, by the median spacing of its last eight parts, which others' queue does not change. It is asked for at the least rate, but has no more in flight
than the link carries in 50 ms. The 4 MB then take 15 and 26 s, of which 10 pass before the copy is overdue. Links of 1 MB/s or less gain nothing, and get no longer a queue.

## How much code there is

We wanted the code that decides who may use a link and who gets load to be shorter than at c836766, and it is longer. An earlier count gave 2,931 lines for c836766 and about 3,100 for 038d566, but did
not record its files. This one counts the sources and headers in `src/protocol` for relays, resend requests, warm links, the link meter, probe and budgets, the health monitor, quarantine, spares, the bulk
window, upload timing, the throttle, the uploader and the checkpoint writer.

| | c836766 | 038d566 | with the throttle |
| --- | --- | --- | --- |
| those files | 1,764 | 1,955 | 2,188 |
| `src/partition`, which now has forwarding too | 3,028 | 3,268 | 3,452 |

The newest figure leaves out about 60 lines of timeouts that have moved to `timing.hpp`. The throttle replaced three special cases, but it also does what they did not, and we found nothing else that could go.

## Not measured here

Real TCP adds its own queue and its own back-off, and on loopback the stores' processors and disks are the limit, not the
window. The simulated link has neither.
