# Why two replicas fell behind at full size

[The first runs of `storm-2b`](full-size-proofs.md) on 640 cores fell 3 to 9 s behind with a mean step of 33 ms, had gaps of up to 441 ms, and took over 20 s to mend a shard.
We read their traces worker by worker. The most telling column was the bytes of tiles shipped in each tick.

## The causes

| seen | cause | remedy | what it gains by itself |
| --- | --- | --- | --- |
| One pair stepped for 100 to 125 ms for 200 ticks, and for half of them shipped exactly half a budget. | A front grew into a range of the forced move. That move is slow on purpose and is kept from plan to plan, so each plan took the pair for relieved. [Compaction once had the same bug](relief.md#two-more-ways-to-run-away-found-on-80-real-machines). | It is cut short. | see below |
| Gaps of 439, 441, 856 and 1,952 ms. | One replica was evicted for its link, and the pair got urgent slices: 108 to 636 MB in a tick. | A pair keeps its usual slices. | The next runs had no gap over 215 ms. |
| A replica that had fallen behind was given half as much load again. | Its profiles came too late for the samples, so its quick partner's stood for it. | The partner's is scaled by how the two last compared. | not measured alone |
| A shard drained in 19 to 25 s. | In a routed cluster a slice has at most 384 KiB a thread. | An unprotected shard ships three. | 6.4 s to 2.9, in the simulator |
| 215 ms just after a zone was cut off, in the next runs. | Two overloaded pairs were shipping 14 MB and more in a tick, and then had to cover too. A link carries about 30. | Pairs get a quarter of the urgency. | see below |
| Late ticks 5 to 10 and about 41 ticks after a takeover, on 160 one-core machines. | Every process sends heartbeats to the lost coordinator. The router probed each such flow twelve times in 0.4 s, and again every 3.4 s. | While its aggregator is sound, a process probes for them four times a second. | On 112 simulated machines, at most 243 probes in a tick, not 1,064; about 65 messages for the busiest hub, not 240. |

The last is an inference. The simulator's two bursts come at the very ticks of the real gaps, but make no simulated tick late. With one replica, those machines also had a gap of about 200 ms or more once in 100 ticks at other times.

## The forced move

These are `balancer_bench large-storm sample_age=14 repartition_every=300`. Each cell has the busiest step over the mean, and the longest in ms. Chance is about 0.05.
The first column adds `workers=80 threads=4 link_mbit_s=0 slice_bytes=1572864`, and the others `workers=40 threads=8 link_mbit_s=1000`.

| an unfinished forced move is | 80 shards | 40 | 40, `seed=7` | forced bytes over the peak state |
| --- | --- | --- | --- | --- |
| kept, as it was | 2.15; 201 | 1.56; 117 | 2.44; 269 | 0.09 to 0.18 |
| given up if its source is overloaded | 1.63; 204 | 1.45; 147 | 1.49; 151 | 0.09 to 0.10 |
| given up if either end is | 1.61; 124 | 1.44; 144 | 1.46; 114 | 0.06 to 0.08 |
| trimmed to 0.15 of a mean load, if its source is | 1.67; 203 | 1.51; 134 | 1.50; 147 | 0.13 |
| given up if its source is, and it has grown to 0.3 of one | 1.58; 165 | 1.42; 91 | 1.42; 117 | 0.13 |
| **then cut to one tile**, so that no request is lost | 1.52; 121 | 1.46; 110 | 1.49; 127 | 0.13 |
| *with no forced moves* | 1.58; 149 | 1.44; 110 | 1.46; 120 | |

The second and third rows gain by moving far less than the tenth that was asked for.

## Urgency

An overloaded worker ships for longer, since every tick waits for it anyway. That is false of a replica that still keeps the pace. These are the same 40 shards with `link_mbit_s=2400`, and two seeds.

| the extra is divided by | busiest over mean | the largest slice, MiB | busiest over mean at 1,000 Mbit/s |
| --- | --- | --- | --- |
| 1 | 1.31, 1.34 | 37, 33 | 1.46 |
| 2 | 1.32, 1.33 | 29, 20 | 1.52 |
| **4** | 1.35, 1.32 | 17, 19 | 1.52 |

## On 80 machines of 8 cores

[Those runs](large-machines.md#at-full-size) had the first four remedies, and three gaps of 213 to 215 ms between them.
The lag was one pair's. A machine of it had been named for its link, so it kept to slices of 2.5 MB with no urgency while the new fire grew there. The same explains
[the slow machine that kept its load](full-size-proofs.md#a-slow-machine-that-kept-its-load).

## Why 4fdc69b8 still fell behind

Of five paced runs on another 80 machines, three were at most 0.6 s behind. One fell 9.4 s behind with no fault, and one 4.8 s after a zone was cut off. This is the first of those two. Workers are named without their three zeros.

| ticks | lag gained | what the traces show |
| --- | --- | --- |
| 540 to 630 | 0.2 s | The steps of pair 55/56, on sound machines, rise from 50 ms to 80, with the median at 30. Those of 58 follow, whose host takes 2.4 of its 8 cores. |
| 630 to 750 | 3.0 s | 55/56 step for up to 114 ms. They and 57 send 200 to 400 MB/s, which is about all that their links carry. |
| 750 to 830 | 1.8 s | Steps are mostly below 80 ms again, but the checkpoint of tick 690 is overdue. Before each tick 58 waits 78 to 129 ms, and then 56 waits 112 to 147. They fall 2.3 and 1.8 s behind their partners. 58 is dropped, and the checkpoint is lost with it. |
| 830 to 900 | 4.4 s | The next order is overdue from its start. 57 now serves both sides, drains, and writes its part. It waits up to 192 ms before each tick, and has no partner to hide that. |

**The pairs are relieved, but too slowly.** By the timing, they hold the new fire, which gains 3.5 to 3.9 million cells a tick: a mean shard in 12 ticks. A costly town appears in it between ticks 640 and 670.
They ship 3 to 5 MiB a tick. That is the routed limit of 3 MiB times an urgency of about 1.7, which is all that a pair gets for a step of 100 ms. In ticks 576 to 591, pair 55/56 shipped almost nothing, and we do not know why.

**Larger slices would not fit.** Such a shard sends about 14 MiB of messages a tick. A replica that covers sends messages and tiles twice, up to 38 MiB, and its link carries about 30.

**Two thirds of the lag came after the steps had shortened.** The traces do not name the cause of a wait before a tick. But these begin when a part is overdue, and grow as `CheckpointWriter::time_claimed` does.
That wait was made for one replica, where it slows the whole run and so frees the links. A replica that waits only falls behind, and its partner has to cover in every tick.
The other run has the same chain: worker 4 waited 160 ms a tick, fell 3 s behind and was dropped, and the checkpoint of tick 615 was lost.

Neither the naming of machines nor the forced move explains it: 55/56 ship full slices after tick 608, also once 56's machine is named.
A lesser cause may be that `SampleCollector` forgets a replica's handicap whenever one of its profiles is in time. Worker 4, whose host took 3.3 cores, shipped nothing in 23 of the 48 ticks from 608, though its steps took two to three times as long as its partner's.

### A replica no longer waits for its checkpoint

A worker that has a partner now leaves out that wait. Its overdue part is still sent at any time, with a growing window. These figures are **simulated**: a minute of four pairs whose links are all capped, with three seeds.

| cap | | ticks | replicas dropped | the first save, s after the cap | the tick saved at the end |
| --- | --- | --- | --- | --- | --- |
| 2 MB/s | before | 174, 232, 266 | 1, 1, 1 | 35, 35, 33 | 192, 225, 239 |
| | after | 268, 342, 364 | none | 35, 32, 42 | 107, 273, 245 |
| 1 MB/s | before | 90, 100, 126 | 1, 2, 1 | 48, over 60, 40 | 118, none, 133 |
| | after | 144, 164, 184 | none | over 60, 51, 52 | none, 102, 103 |

So the saved tick can be older. With only three of the links capped at 2 MB/s, two replicas are dropped either way. It does not mend ticks 630 to 750 above, and a shard that has lost a replica still waits.
`FullLinks.GetNoReplicaDroppedForWritingACheckpoint` fails without it.

## Wrong guesses

- **That it was a regression.** In turn on 24 and on 16 machines of 8 cores, 7f33610e did better than 1759953. Only the slow mending is new, and only with over 100 machines.
- **That replicas cover too late.** A run that is behind waits 60 ms for a slow replica before its partner covers, which is why a tick waits for one at all. We replayed the real steps of 25 pairs through a model of links of 270 MB/s.
  Waiting 20 ms there raised the share of steps that cover from 6% to 16%, the p99 from 163 ms to 185, and the lag from 2.0 s to 3.5, since covering fills the quick replica's link.
  Covering at once for a partner whose last steps were slow changed nothing: 163 ms and 2.2 s. With the smaller shards of 79 pairs, no rule mattered.
- **That costly tiles should be cut out of the middle of a range.** A worker with a town ships 9 MB a tick to shed 0.6 ms. But db5f716e, which offers the search its costliest run, gave 1.57, 1.41 and 1.40 for the chosen row above, and longest steps of 218, 110 and 122 ms.
- **That slices filled the links in the wildfires' worst gaps.** In `fire-2b` the late sender shipped 3.4 MB, which is 15 ms of its link, and its receiver's steps took three times as long as usual. In `fire-10b` it shipped nothing, and one path stood still for 325 ms.
- That the forced move also explained the slow machine that kept its load.

## A flow that stood still for good

A fresh seed with the slower probes showed an older bug. A hub doubts the next hub whenever it passes it a probe, so that the next probe goes another way. If there was no other, it dropped the pieces that followed, which caused
more probes. Pieces now take the way of the last probe if there is no other.

## What is left

- One path can stall for 190 to 275 ms. The other side hides that only if the receiver's partner is on time, and it was not in the gap of 214 ms. The gap of 213 ms was such a stall too, while a zone's shards were still unprotected.
- Once a run is behind, overdue checkpoints hold back the writers that have no partner. That keeps it behind.
