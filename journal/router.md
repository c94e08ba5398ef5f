# A router, so that a machine talks to a bounded set of others

## The problem

On 995 one-core machines, dialling every machine gave 23 ticks in 150 s. Dialling on demand left ticks waiting up to a minute for a first contact.
A bare lockstep on fixed links made 20 ticks a second on the same machines.

## Options

[A section below](#the-design) describes what we built. We did not build the alternatives.

| question | chosen | alternative, and why not |
| --- | --- | --- |
| who knows the seats | the cluster file; greetings spread the rest | The leader. Every machine would first have to dial it. |
| what notices a loss | the two ends, by numbered pieces | Each hop. The kernel of a frozen hub acknowledges all, so nobody would. |
| when to send a copy | once a probe has overtaken the original | After a timeout. That floods a peer that is merely late ([stalls.md](stalls.md)). |
| which process is the hub | the first worker for frames, the store for the rest | The worker alone. Once all workers have drained, no store could hear that the run is over. |
| how small frames share packets | [forwarding](forwarding.md), with the seats' groups | Holding them at a hub for some milliseconds. Steps end up to 40 ms apart, so that costs either packets or time. |

## The design

This is the manual's text at 06e14771.

A first contact between two cloud machines can take a minute, so no tick may wait for one. Up to 100 machines are all linked to each other beforehand.
In a larger cluster, a **router** beneath each role (`src/protocol/routing/`) carries all its messages over a few lasting links. The role still sees one ordered link
to each peer, whose breaks are reported.

1. A machine's number is its **seat**. Sixteen seats form a group. A machine is linked to its own group, and to the same place in every other group
   (`src/partition/seats.hpp`). That is 77 links among 1,000 machines, any two of which are two hops apart by two separate ways.
2. Routers dial those links in the background, and greet each other every 12 s to keep them warm (`contacts.hpp`). A link is used only while it answers.
   A worker reports for work once half of its links do. Greetings also spread the seats of machines that the cluster file does not list.
3. A message to a machine with no link goes through a **hub**, which is another machine's first worker or its store. Frames go through workers, and all else through stores,
   which yield the processor to workers. A hub that lacks the next link passes the message to another hub. It holds at most 8 MiB for others, half of that for
   checkpoints, and drops the rest (`transit.hpp`).
4. Messages travel in numbered pieces, which the sender keeps until the receiver acknowledges them (`flow.hpp`). If that takes about 60 ms, the sender sends a
   small probe by another way. Only if the probe overtakes the pieces does it send them again, by that way. So a peer that is merely late gets no copies.
   After 3 s without an answer, the role is told that its link has broken.
5. Two machines that exchange many bytes, or between which a move has been sealed, get a link of their own, as long as each stays within 128. [Idle ones make room](one-core-costs.md#what-would-have-shown-only-at-1000) for new ones. If so many seats are empty that no way is found, the peer is dialled.

Only the first 100 machines, and those with etcd, a coordinator or a gateway, poll a gateway for the run's status. The others learn of its end through their aggregators.
Roles that are started by hand have a router only if they are given `--cluster-file` and `--seat`.

## What stays, and why

We switched each off in the simulator, on one-core machines with a forced move every 3 s. Each figure is from one seed. The worst gaps are over ten stalls of a path between workers for 250 ms,
and three of a path from the leader for 1.2 s.

| machines | without | worst gap: a worker's path; the leader's, ms | also |
| --- | --- | --- | --- |
| 64 | nothing | 157; 152 | no frame waits for a dial |
| 64 | relays | 185; **1,201** | |
| 64 | the second way down the tree | 149; **621** | |
| 64 | warm links | 110; 155 | **2,264 frames wait for a dial** |
| 64, with routers, and all in one group | all three | 103; 139 | none waits |
| 120, routed | relays and the second way | 139; 104 | none waits |
| 200, routed | forwarding | | **324 messages a tick** from a worker on the tick lane, in place of 35 |

- **Above 100 machines, relays, warm links and the second way are gone.** The last went with [the tree that follows the seats](one-core-costs.md).
- **Forwarding** stays, since it knows when all of a tick's frames are in, which a router cannot.
- **Aggregators** stay, since a router joins no messages: the leader of 1,000 would have [18,658 a second in place of 1,104](control-plane.md).
- **Up to 100 machines, the simulator says that a router could replace the other three, and we have not done it.** Roles that are started by hand have no router, and a router keeps only the links of a machine's first worker and store warm.
  It also cuts frames into pieces, which the receiver copies, and has 4 MiB on the way at most. Large machines ship several times that in a tick, and we have not measured it there.

## In the simulator

A first contact takes up to 1.5 s, or up to a minute for one machine in twenty. Links go cold after 30 s, one pair in 200 never connects, and one machine in 50 never comes.
Each row is one seed. The runs of 300 and 1,000 were made before the last changes to probing.

| | first tick | ticks | worst gap after tick 30, ms | most links of a worker's machine; of a central one |
| --- | --- | --- | --- | --- |
| 64 machines, all dialled | | 74 in 40 s | | |
| 64, routed | 11.6 s | 231 | 112 | 19; 6 |
| 300 | 11.5 s, on 283 workers | 231 | 111 | 36; 22 |
| 1,000 | 11.9 s, on 936 workers | 81 | 105 | 82; 69 |

We stopped the last after 19 minutes of processor time, before its test had ended or had looked for a saved tick.

## On one machine

With 120 `node`s and TLS, a worker's machine had links to 24 others and at most 28, where it had 122. Five busy cores were too few for them. The routed run rolled back twice
while starting, and the other once. A later rollback took 17 s against 5, though with ticks of 500 ms against 1,000. Starved stores, which now carry the control lane, may be the cause.
We did not run 300 or 1,000 `node`s on one machine.

## On 300 machines

The question: one machine cannot show what cold tunnels, and the processor time that they take, do to routed traffic. Do 300 one-core machines, which is about the fewest
whose links go cold, keep the pace of `storm-600m` on bounded links? The targets were a lag within 1 s and a p99 within 170 ms.

These are all the runs, in order, on one set of machines: paced, with TLS, to the end. Three four-core machines had etcd, the coordinators and the gateways. An attempt before them never started,
since `node` refused a data folder that others could write. **Each run had all 900 ticks right and no rollback, and each missed both targets.**

| | gap p99; worst, ms | worst lag, s | mean step; busiest, ms | moved, over the peak state | most links of a worker's machine |
| --- | --- | --- | --- | --- | --- |
| 1. the first router | 280; 909 | 16.2 | 19; 82 | 5.0 | 82 |
| the bare lockstep, unpaced: 39 ms a tick | 80; 96 | | 13; 43 (medians) | | 24 |
| 2. groups by seats from the first table, more shortcuts for workers, and a balancer that follows finer fronts | 306; 406 | 25.0 | 20; 93 | 12.9 | 102 |
| 3. and quicker probes, which is the router of f52b5a8d | 356; 531 | 32.5 | 21; 98 | 14.1 | 103 |
| 4. as 3, without checkpoints | 265; 324 | 23.2 | 20; 91 | 14.8 | 99 |
| 5. as 1, with `--use-all-workers` | 257; 537 | 11.1 | 16; 71 | 5.0 | 83 |
| 6. as 3, on a later tree, without the balancer's finer fronts and its sharing of costly land | 269; 426 | 13.7 | 18; 78 | 5.4 | 100 |

Links were counted every 5 s, and in runs 3 to 6 on 285 of the machines. A central machine had at most 68.

- **The balancer's two changes nearly triple the moves on real machines** (3 against 6). We guess that they take the noise in measured costs for fronts.
- **Checkpoints are not the main cause** (4).
- **The busiest step is four and a half times the mean**, and the slowest machine already takes 3.3 times the median in the bare lockstep. A tick that is behind takes that step and two hops.
  Groups of seats ignore the map, so probably almost every worker waits for almost every other, and delays add up.
- On the four machines that we looked at, hubs passed on 15 to 24% of what their workers sent on the tick lane. Their stores passed on another 30 to 47% of the checkpoints' bytes.
  Detours were rare: a dozen or fewer for a worker in a minute.

An earlier build that dialled every machine kept the pace to tick 450 on another 300, with steps of 11 and 45 ms ([forwarding.md](forwarding.md)). We did not run it on these,
so we cannot say how much of the miss is the router's.

That was where the router was first set aside. [The critical path](#the-critical-path) has what came next.

## What failed on the way

- **Choosing the nearest hub was not enough.** With a corner's seat empty, parcels circled within one group, and simulated gaps reached 389 ms. A hub now counts as better if it has a corner to go to.
- **A flow went back to its first hub every 2 s**, and paid for the same detour each time. It now keeps another hub for 30 s.
- **All the ways of one flow seemed to lead through one frozen store**, for a gap of 2 s. A hub that passes a probe on now tests the next hub.
- **A few survivors can have no way between them.** Several of the first 700 seeds never finished. The peer is now dialled as a last resort.
- **Guests learnt of each other too slowly**, so 25 markers waited for a dial.

## The critical path

The question: which step, wait or hop makes a tick late on 300 one-core machines, and is it processor time or preemption? One machine has no tunnels, no cold links and no
slow hosts. Links go cold only above 256 machines, so 300 it is again, with runs cut to 480 ticks.

`TICKGRID_TRACE_TICKS` has each worker log its steps and markers, and `series.py report` follows each late tick back from its last step. The meter adds each program's processor time.
These are single runs in this order, on 297 one-core workers, with TLS. All had every tick right. Their hosts differ up to twofold in speed, and change from minute to minute.

| to tick 480 | gap p99; worst, ms | worst lag, s | a late tick's last step: running; preempted; stolen, ms | its two hops, ms |
| --- | --- | --- | --- | --- |
| 1. as it was. The first run also pays for touching fresh memory | 257; 340 | 4.7 | 17; 56; 10 | 36 |
| 2. subframes of up to 256 KiB | 201; 394 | 1.8 | 12; 50; 10 | 28 |
| 3. and links polled every 20 ms, with TCP's usual timeout | 194; 322 | 1.6 | 14; 54; 9 | 30 |
| 4. as 3, without checkpoints | 208; 278 | 0.5 | 11; 45; 10 | 25 |
| 5. as 3, with the stepping thread at nice -10 | 196; 247 | 0.3 | 11; 22; 9 | 38 |
| the bare lockstep, unpaced: 40 ms a tick | 87; 114 | | | |

**The work was balanced all along.** A step ran for 10 ms, and for 16 at p99. The busiest step looked four times the mean because the network took its core: on average the worker's own loop
needs 10 ms a tick, the tunnel 20 and the store 3, or about 12 ms for each MiB. So we were wrong to blame the map's groups, and the bytes that matter are those that come in bursts.

| cause | evidence | remedy |
| --- | --- | --- |
| large slices | a worker that shipped 2.5 MiB sent its markers after 35 ms, and 115 at p99; one that shipped nothing, after 14 and 56 | at most 768 KiB a thread |
| slices through hubs | half of all hops over 100 ms. A flow also kept its hub for 2 s after its own link was up | the link is dialled when the move is sealed, and used at once |
| frames over 16 KiB through hubs | 38 messages a tick in run 1, and 26 in run 2 | subframes of up to 128 KiB |
| checkpoints through hubs | stores passed on 120 KB a tick; afterwards 2 | copysets within one place of all groups |

The next runs have those four, and also the balancer that tells noise from load, and cheaper steps and ciphers. They were on other machines, and went to the end.

| | gap p99; worst, ms | worst lag, s | last step, as above | two hops |
| --- | --- | --- | --- | --- |
| 6. defaults | 183; 279 | 0.6 | 15; 41; 8 | 11 |
| 7. the whole worker at nice -10 | 195; 275 | 0.8 | 14; 44; 14 | 22 |
| 8. the stepping thread at nice -10 | 189; 327 | 1.0 | 13; 23; 13 | 32 |
| the bare lockstep: 25 ms a tick | 67; 145 | | | |

A repeat of run 6 never began, since it reused a cluster folder that had the mark `begun`. **Priorities gain nothing**: they move the wait from the step to the hops. We kept neither those nor run 3's changes.

## A frozen machine

In the simulator it got 445 messages beyond its frames in ten ticks, where relays send fewer than 11. Most came from a table whose groups ignored the seats, since none of its workers had a high one.
Groups now follow the seats from the start, which left 61. Keeping probes, acknowledgements and greetings off a stalled link, and greetings off a busy one, left about 8 probes and the upkeep of any second.
Skipping greetings also cut off a second worker whose machine had lost both hubs, since nobody greets such a process. One seed in 700 found that.

## What is left

- A lane that two linked machines have not used yet is dialled by its first message. That is a handshake, but no first contact.
- With two replicas, only a shard's first worker is sure to forward along links.
- A machine that drains while others stay polls a gateway whatever its seat, so draining over 500 at once can exceed a gateway's 256 links.
- A machine that the cluster file does not list dials etcd and the coordinators when it starts.
- Quarantine named 5 to 12 healthy machines slow in each run, and other ones each time.

## Smaller slices and subframes

The question: does less than 768 KiB a slice, or a lower limit on subframes now that heavy neighbours get their links at once, bring the p99 within 170 ms? And does a routed cluster of 300 recover from a lost machine?

These ran in this order on a third set of 297 machines, to the end, with every tick right. The bare lockstep took 36 ms a tick there, with a p99 of 59 and at worst 107.

| KiB of a slice; of a subframe | gap p99; worst, ms | gaps over 150 ms | worst lag, s | moved, over the peak state |
| --- | --- | --- | --- | --- |
| 768; 128 | 172; 390 | 21 | 0.49 | 3.1 |
| 384; 128 | 171; 586 | 22 | 0.99 | 2.3 |
| 384; 32 | 161; 448 | 17 | 0.43 | 2.3 |
| 384; 32 | 181; 285 | 16 | 0.25 | 2.3 |
| 768; 128 | 180; 280 | 40 | 0.97 | 2.8 |
| 384; 32 | 169.7; 275 | 19 | 0.25 | 2.3 |

**We kept 384 and 32.** They met the target for the lag in all three runs, and that for the p99 in two, once by a hair. The p99 is the ninth worst gap, and its differences here are within the noise.
A late tick's last step is still preempted for over 40 ms. One machine finished last in a fifth of the late ticks of most runs, and quarantine did not take it out for good.
At the end of a run a worker's machine had links to 74 others, and at most 103. A head had at most 112.

A last run, with 768 and 128, lost the leader's machine at tick 350 and a worker's at tick 450. Every tick was right. The first loss made a gap of 553 ms, and the second one of 6.7 s, with a rollback.
Fifteen seconds of ticks later it was still 7.3 s behind, and quarantine had evicted 20 machines.

## Five hundred machines

We asked for 1,000, and no more than 500 were to be had. The questions for those: do the links hold with 31 groups, is `storm-2b` right and how late is it at twice the intended load for each
machine, and what do 1,000 queries a second cost when they pass through hubs?

These are single runs of a2c1e16a on the tree of bd84fdb7, in this order, on 494 one-core workers and three eight-core heads. Every tick was right, and there was no rollback.
The bare lockstep took 46 ms a tick there, with a p99 of 68 and at worst 69.

| | first tick, s | gap p99; worst, ms | worst lag, s | oldest saved, s | workers in use (median) | most links of a worker's machine; of a head |
| --- | --- | --- | --- | --- | --- | --- |
| `storm-2b` | 3.3 | 269; 611 | **27** | 15 | 486 | 96; 125 |
| `storm-600m`, with the forecasters | 2.5 | 196; 278 | 0.6 | 10 | 263 | 102; 81 |

- **`storm-2b` kept the pace to 500 million cells, and was 1.6 s behind at a billion**, which is 2 million for each machine. At 4 million it made about 7 ticks a second. A late tick's last step ran for 20 ms and was preempted for 74.
  On 1,000 machines each has 2 million, so that run would be at the limit, with twice as many machines to be unlucky.
- **Queries** were answered at 980 a second, with none failing, a median wait of 44 ms and a p99 of 283.
- Quarantine evicted 27 and 21 machines.

What we would try next: send fewer bytes, since in `storm-600m` a machine sends 1.1 MiB a tick, of which about 0.45 is checkpoints, and stop quarantine from evicting machines for the network's use of their cores.
