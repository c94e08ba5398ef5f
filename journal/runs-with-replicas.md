# Runs with replicas and forwarding

These were measured at 1759953 or shortly before it, on commits that are not in the repository. That tree had an upload throttle, which [the merge](replicas-merged.md) left out.

A **gap** is the time between two new ticks at a client outside the cluster. Ticks are due every 100 ms, and a gap over 200 ms is **late**.
[benchmarking.md](../docs/internals/benchmarking.md) defines the other figures. In every run below, each tick that the golden files have was identical to a single machine's.

| fire | worker machines | replicas | faults | gap p99, ms | worst gap, ms | late gaps | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 billion cells | 128 of 5 cores | 2 | none | 150 | 191 | 0 | dea6388 |
| the same | | 2 | two machines destroyed, one frozen, and the leader's destroyed | 130 | 168 | 0 | dea6388 |
| the same | | 2 | one's outgoing traffic dropped, one capped, and 13 cut off | 160 | **240** | **3** | dea6388 |
| the same, on very busy hosts | | 2 | the worse of those two sets | 440 | **1,977** | **17** | d63772e |
| the same | 80 of 5 cores | 1 | none; the worst of four runs | 133 | **207** | **1** | 14ffe71 |
| the same | | 1 | a machine destroyed | 186 | **25,118** | **7** | 3a091cd |
| 600 million cells | 40 of 5 cores | 2 | all seven faults, three times each; the worst of six runs | 148 | **204** | **1** | 3a091cd |
| the same | 300 of 1 core | 1 | none | 245 | **1,805** | **16** | 1e9a40f |

The machines are cloud VMs with TLS and checkpoints. Their traffic goes through tunnels that use their cores, and other tenants take a share of their hosts that changes from minute
to minute. **Stolen** is that share, in cores for the mean machine. etcd, the coordinators, the gateways and the clients had machines of their own. Figures in bold miss their targets.
[Earlier runs](earlier-runs.md) include the comparison with an MPI program, the cost of TLS and an hour's soak.

![Cells, gaps, tick time and balance while machines fail, with two replicas](../docs/images/storm-2b.png)

## Two replicas

All these runs are paced, with every worker in use, ten zones, a forced move every 30 s, a live input every second, and 1,000 queries a second. None rolled back.
The first four faults below strike in one run, and the other three in another. Each cell has the worst gap from that fault until the next, in ms, and the
seconds until every shard had two replicas again. The targets are 200 ms and 30 s.

| | `storm-600m` on 40 machines, three times | `storm-2b` on 128 | on 128 very busy machines | on 100 |
| --- | --- | --- | --- | --- |
| commit | a853ece or near it, then 3a091cd twice | dea6388 | d63772e | 3a091cd |
| stolen | about 0.1 | 0.28 | 0.41 to 0.46 | 0.09 |
| a machine is destroyed at tick 350 | 110, 137, 146; 9 to 11 s | 125; 22 s | 154; 24 s | 189; 24 s |
| a second one at tick 450 | 150, 118, 121; 10 to 15 s | 168; 12 s | **260**; 14 s | **752**; 13 s |
| one is frozen for 5 s | 122, 125, 114; 10 to 11 s | 143; 15 s | **1,977**; 27 s | **267**; 18 s |
| the leader's is destroyed during a move | 124, 186, 119 | 147 | **1,067** | **379** |
| one's outgoing traffic is dropped | 178, 117, 120; 10 to 12 s | 131; 10 s | **299**; **58 s** | 138; 15 s |
| one is capped at 200 Mbit/s | 123, 174, 127; 11 to 14 s | **218**; 11 s | **516**; **44 s** | **219**; 15 s |
| a zone, which is a tenth of them, is cut off | 159, 148, **204**; 14 to 18 s | **240**; one of 13 shards was still unprotected at the end, after 31 s | **1,518**; 26 s | **2,278**; never |
| the worst lag, s | 0.2, but 4.7 in the last run | 0.3 and 1.4 | 17 and 20 | 9 and 26 |
| the oldest saved tick, s | 19 to 44 | 31 and 48 | 72 and 89 | 73 and 80 |
| query p99, ms | 176 to 1,754 | 201 and 225 | 3,237 and 6,191 | 993 and 7,961 |

**Two replicas of 2 billion cells need 640 cores here, and hosts that are not overloaded.** With 500 cores the mean step took 50 to 65 ms and the busiest 80 to 100, so a run without faults also fell 6 s behind,
and gave up 19 replicas. On the very busy hosts, 42 to 49 of the 128 machines lost over half a core, and seven or more were evicted as slow. The runs of dea6388 came next, on a fresh set of machines.
Without faults that set had a p99 of **150** ms and a worst gap of **191**, against targets of 115 and 150, in one run; its query p99 was 188 ms.

The late gaps that remain come while the cluster is behind or nearly so. A pair's steps are then too long for covering to hide anything. After a zone is lost, its partners are all in one other zone, so they cannot pair with
each other, and the cluster is a fifth smaller where it lost a tenth. The slow queries on 40 machines came from a gateway whose host took 0.5 to 0.8 of its cores.

A live input showed after 1.4 s, and at worst after 1.44 s before any fault, except for 1.6 s in two runs at full size. Across the loss of the leader it took up to 3.6 s, and 4.5 s on 100 machines.
With one replica it showed after 0.9 s, and at worst after 1.07 s on 40 machines and 1.3 s on 80.

| `storm-600m` on the same 40 machines (3a091cd) | one replica | two |
| --- | --- | --- |
| gap p99 and worst, paced, ms | 170 and 305, without faults | 114 to 148 and 146 to 204, with faults |
| unpaced, ticks a second from tick 400 | 18.9 | 10.9 |
| unpaced, seconds from tick 29 | 39.5 | 63.6 |
| a worker's peak memory, MiB | 386 | 831 to 931 |
| MiB that a machine sends in a tick, paced; unpaced | 6.0; 5.3 | 6.2 to 6.8; 9.8 |
| checkpoints completed, paced | 16 | 8 to 11 |

One of those machines had a slow link, which caused all five late gaps of the run with one replica. [sizing.md](../docs/operating/sizing.md#two-replicas) says when to choose which.

On one machine of 32 cores, `bench/failover.py` kills a worker, freezes another, freezes the leader and freezes etcd's leader. In three runs of dea6388 the worst gaps were 118, 114 and 111 ms, and none rolled back.
Protection was back 2.5 s after the kill and 4.8 to 5.2 s after the freeze. Inputs took up to 1.42 s, and 3.4 s across the takeover.

## One replica on five-core machines

These are single runs of 3a091cd. The hosts became busier from each run to the next, and we have no run of an older build on the same machines.

| | stolen | result | target |
| --- | --- | --- | --- |
| `storm-2b` on 80 machines with default options and queries, to tick 820 | | **6** late gaps, the worst 467 ms, around the eviction of one machine | none |
| then a machine is destroyed | | **25 s**: 2.5 s to notice, and the rest to load and replay 223 ticks, whose busiest step took 55 to 75 ms. The eviction had cost the checkpoint before | 12 s |
| one of 80 is capped at 200 Mbit/s | over 0.3 on a third of the machines | worst gap 1.7 s; the gaps were late for **25 s**; the lag did **not** shrink; saved tick **71 s** old | 2 s; 20 s; shrinking; 40 s |
| `valleys-2b` on 80 machines, with queries | 0.2, rising to 0.8 | on schedule to 1.2 billion cells. Then **119** late gaps and 49 s of lag, with eight evictions. A machine was lost, and the run was cut off at tick 4,136 of 4,200 | no late gap |
| `peak-2b` on 40 machines | 0.12 | **19** late gaps, and 4.2 s behind. One machine had a slow link, and the busiest step took 85 to 105 ms | on schedule |

A rollback at this size replays about 12 ticks a second, so it can meet 12 s only if the saved tick is under 8 s old. A save alone takes 7 to 10 s.

## 300 one-core machines

`storm-600m` ran paced, with every worker in use and no queries, on c93ef3e merged with a draft of the upload throttle. Each row is one run on the same machines.
[Forwarding](forwarding.md) halves a worker's packets.

| replicas | | ticks | gap p99, ms | worst gap, ms | late gaps | lag at the end, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | frames sent directly | 450 | 278 | 412 | 21 | 15.4 |
| 1 | forwarded | 450 | 146 | 381 | 1 | 0.05 |
| 1 | forwarded, without the throttle | 450 | 166 | 328 | 2 | 0.06 |
| 1 | forwarded | 900 | **245** | 1,805 | 16 | **5.8** |
| 2 | frames sent directly | 450 | 219 | 265 | 7 | 7.5 |
| 2 | forwarded | 450 | **244** | 303 | 12 | **4.8** |
| 2 | forwarded, saving every 60 s, with three machines destroyed at tick 520 | 900 | **258** | 308 | 39 | **21** |

With one replica the whole run kept its schedule to tick 530, and lost most of the rest to one machine whose frames stalled for 2 s, and to ticks in which the busiest step took about 100 ms. With two replicas the mean step is 30 to 40 ms,
the busiest is three times that, and **the run does not keep its schedule** beyond 300 million cells. Destroying three machines caused no rollback, a worst gap of **291** ms, and 7 s without full protection.
A thousand real machines have not been tried. [A thousand workers and stores on one host](control-plane.md#a-thousand-machines-on-one) work.

![Gaps on 300 one-core machines, with frames sent directly and forwarded](../docs/images/forwarding.png)

## One machine

b246a04 and dea6388 ran `valleys-120m` unpaced and in turn, three times, on 32 AMD EPYC cores. One worker of 24 threads took 14.0, 12.8 and 12.4 s before, and 12.9, 13.1 and 13.9 s after. Four of 6 took 14.3, 13.9 and 13.4 s before,
and 13.7 and 15.8 s after; a bug in the timing client lost the third run. On a busier host, with no older build to compare, four of 6 took 15.3 to 18.1 s in 17 runs. These runs cannot rule out a loss of several percent.

**`storm-120m` on 24 workers with `--link-mbit 200` now keeps saving, but misses its other targets.** They are no late gap to tick 450, no growing lag and no eviction.
Every tick was right in every run that finished.

    bench/measure.py scenarios/storm-120m.toml --workers 24 --link-mbit 200

| | late gaps to tick 450, and in all | worst gap, ms | lag at the end, s | saved tick at tick 899 | oldest saved tick, s | workers' memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| e5e3fc6, with the upload throttle | **15 or more**, 54 | 403 | **11.9** | 625 | 54 | 4,810 |
| | **7**, 44 | 369 | **10.0** | 685 | 47 | 4,969 |
| | **15 or more**, 89 | 1,096 | **24.6** | 579 | 51 | 4,884 |
| a draft of it, on another host | **4**, 12 | 293 | **3.9** | 489 | 45 | 4,814 |
| | **3**, 17 | 269 | **6.6** | 499 | 47 | 4,959 |
| | **4**, 11 | 269 | **10.9** | 574 | 54 | 5,270 |
| f9d1dc1, on a third host | **3**, 4 | 270 | **3.2** | **354** | | 5,069 |
| | **1**, 6 | 260 | **1.8** | **369** | | 4,988 |
| | **5**, 7 | 266 | 0.1 | **380** | | 5,148 |

Commit 0373376, the last before the throttle, ran in turn with e5e3fc6. None of its three runs finished its 90 s of ticks within the 120 s that we allowed, so it has no figures.
In the third run of e5e3fc6 one worker was out of use for about 250 ticks, which we take for an eviction.

At the peak the messages alone nearly fill these links, and a checkpoint takes about an eighth of each, so the lag grows. Most of the early late gaps come between ticks 180 and 270,
when the fire outgrows the first 8 workers and 16 spares take their tiles through those 8 links. The draft was based on f9dfb13, and let third copies use the steps.
We do not know why it had fewer late gaps. Taking in the spares late is part of the miss: in one pair of runs to tick 450, on a machine that was shared with other work,
`--use-all-workers` gave 1 late gap (215 ms) and a saved tick at most 17 s old, against 8 and 28 s with default options.

## A rollback with one replica

A worker is killed at the peak of `valleys-120m`, which is paced and saves every 5 s, on 4 workers of 6 threads. The figure is the gap between new ticks at a client, in seconds.
Commits 0373376 and e5e3fc6 ran in turn, three times, on 32 AMD EPYC cores, and every tick of the runs in the table was right. **The target of 2 s is missed.**

    bench/rollback.py scenarios/valleys-120m.toml --workers 4 --threads 6 --paced-from 720 --kill-from 890 --moment MOMENT

| the kill comes | b246a04, in an earlier series | 0373376 | e5e3fc6, with the upload throttle | ticks replayed by the three |
| --- | --- | --- | --- | --- |
| midway between two saves | 2.94, 2.89, 2.95 | not recorded | **2.09, 2.25, 2.00** | 64, and 44 by the last |
| just before a save | 4.37, 3.44, 3.77 | 3.69, 3.47, 3.66 | **2.88, 2.94, 2.89** | 86, 85 and 66 |

The first replayed tick comes after 0.5 to 0.7 s, and each further one takes 34 to 38 ms, nearly all of which is the busiest worker's step.
A save takes 2.0 s, where it took 3.8 to 3.9 s. The worst gap before the kill was 123 to 134 ms.

The fire is still growing until tick 900, and the builds save at different ticks. The kills just before a save came after tick 934 with 0373376, and after tick 915 with e5e3fc6. The midway kills
came after about tick 910 with b246a04, and after tick 893 with e5e3fc6. So the newest build replayed slightly lighter ticks. The kills are timed by the previous save, and the very worst moment is some ticks later.
With 24 workers of one thread, b246a04 took 3.4 s midway and 4.5 s just before a save, and that has not been measured with the throttle.
[The journal](recovery.md#where-a-rollbacks-time-goes) says what is left to gain.
