# Between machines, packets cost more than bytes

## The problem

Unpaced, 400 workers made 64% of the rate of 36, and the network's tunnel took as much processor time as the workers. We
did not know what for. The bare probe, sending first almost nothing and then 48 MB/s a machine in the same number of packets,
told us: **60 µs for each packet and 3.6 ms for each MB**, counting one each way. A machine of ours sent 10,800 packets and 67 MB
a second, so packets were nearly three quarters of the cost. Half of them are acknowledgements.

The cost lands on the tick because a tick takes as long as its slowest worker. That one was usually not overloaded, but waiting
for its core: 14 to 32 ms of its 40 to 69. `perf sched` showed the tunnel's thread in its place most of the time.

## What we tried

peak-2b scaled to 100 workers on 25 four-core machines, unpaced, ticks 29 to 499. **One run each.** The machines' mood changed
between the three series by more than most differences, so compare only within one.

| | seconds | packets a second, from a machine |
| --- | --- | --- |
| as it was | 28.1 | 10,800 |
| workers pinned; and at nice -10 too | 27.4; 27.3 | 11,300; 10,800 |
| pinned, all mail sent at the end, no bulk bytes while stepping | 23.8 | 7,700 |
| | | |
| all mail sent at the end | 25.9 | 7,000 |
| the same, and no bulk bytes while stepping | 25.2 | 6,900 |
| only mail under 48 KiB held, and no bulk bytes while stepping | 26.1 | 7,300 |
| all at the end, one packet for each *machine*, where a worker hands it on; and pinned | 27.1; 26.1 | 5,600; 5,300 |
| | | |
| **small mail held** | 28.9 | 6,500 |
| **and workers go home** (an earlier version) | 27.7 | 6,600 |
| small mail held, with stores at nice 15; and workers pinned; or workers in `SCHED_BATCH` | 29.1; 28.4; 29.8 | |

**One packet for each machine failed.** It saved a fifth of the packets, and put a busy worker, and a second round of TLS, on
every frame's way. Pinning may be worth a few percent, which is too little to take the choice from a scheduler.

## What we kept

1. **Small mail waits** for more, or for the marker (`Departures::send`). A worker with 1.1 MB of mail used to send to every
   neighbour twice. Large mail still leaves early, so a slow link is not idle.
2. **Workers go home** ([since replaced](locality.md)). Half of 400 workers had a foot in two places, since growth in one valley was
   given in crumbs to whoever had room in another. Such a worker now sheds one place to those who live there.
3. **Idle links are not probed.** A worker of 400 had 350 links, of which it used about 100. The rest were to former
   neighbours and relays, and each that it had dialled cost a probe and its answer every second.
4. **Machines poll a status without its workers.** Each had fetched every worker every 2 s, all from the first gateway.

| `balancer_bench large-peak`, 500 ticks, **simulated** | neighbours, mean and at the end | busiest over mean | moved, over the peak state |
| --- | --- | --- | --- |
| before | 67, 65 | 1.23 | 1.0 |
| choosing a near one among the 16 with most room (not kept) | 63, 60 | 1.24 | 1.0 |
| **going home** | 51, 42 | 1.24 | 1.9 |
| and a distant range three times as dear (not kept: 24 workers moved a fifth more) | 47, 39 | 1.23 | 1.9 |

Going home moves nearly twice the bytes, so it starts only beyond 32 neighbours. On real machines 400 workers now have 46 to 48.

All four, with the faster tick of the same day, on 20 five-core machines, in turn with the code before: 17.1 and 17.2 s
against 20.0 and 20.5, and about half the packets for each tick.

## What it did not mend

Every size got faster, so the share that remains at 400 hardly moved ([earlier-runs.md](earlier-runs.md)). The mean worker is busy
18 ms at every size. The busiest is busy 29 ms of 40 workers, and 38 of 400: it is the worst of ten times as many
draws. Its time changes from tick to tick, so no balancer can answer it. Workers of one machine that took tiles from each
other within a tick could.
