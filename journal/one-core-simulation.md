# Simulating machines that have one core

## The problem

On 300 one-core machines, c836766 ran at a third of the pace, while the simulator showed no trouble at any size. In the simulator a
message cost no processor time, every thread had a core of its own, and a link was up as soon as it was used. So a remedy that sent
more messages could only help there, and the resend requests had been tuned in such a world.

## The model

A plan can now give each machine one core (`Network::Conditions::one_core`). Without that, no random number is drawn and no time
changes: the full transcripts of ten seeds were the same, byte for byte, before and after.

| what uses the core | for how long |
| --- | --- |
| a packet, at each end | 60 µs, and 3.6 ms for each MB ([measured](fewer-packets.md)). What is sent on one link at one moment is one packet |
| a TLS handshake, at each end | 0.9 ms. A dial also takes two round trips, and a link is closed after 60 s without use |
| a turn of a state machine | 10 µs |
| a job | as long as before, in slices of 1 ms |

All of them wait in one queue. A job has only one slice in it at a time, so packets mostly go first, as they do on a real machine.

Two other ways were considered. Cutting jobs into single tiles would let one costly tile hold up every packet, and would change how
messages are cut into frames. Giving packets strict priority needs a queue that can postpone work, and would differ by a millisecond.

**One trap was avoided.** In the simulator, reading the clock is what makes stepping take time. The state machine read it once for
each marker, which would have cost more than all its packets, and would have produced a storm for the wrong reason. On a shared core
only jobs pay for reading the clock.

## What it shows of c836766

The fire is steady, with eight tiles and about 22 ms of work for each worker. Each row is one seed, and one worker is paused for 300 ms.

| machines | neighbours | what happens |
| --- | --- | --- |
| 200 | 65 | the run recovers from the pause within two seconds |
| 300 | 50 | the same |
| 300 | about 100 | **storms begin before the pause**, with the first move that needs new links. Every few ticks, 10,000 to 17,000 messages are relayed, and a step of 22 ms takes up to 285. The mean gap is 123 ms, and the lag is 1.2 s by tick 50 |

So the number of neighbours matters more than that of machines. The real machines were worse still, with a mean gap of 387 ms.

The tests in `scenarios/one_core_test.cpp` use at most 200 machines, so that each takes about half a minute.

| test | receivers ask for resends, and links are dialled when first used | now |
| --- | --- | --- |
| a worker is paused for 250 ms, four times | a later gap of 213 ms; still 275 ms behind after 16 ticks | passes |
| a machine freezes for 250 ms, four times | later gaps of 349 and 292 ms; still 481 ms behind after 16 ticks | passes |
| a path stalls for 250 ms, twenty times | three gaps of 245 to 312 ms | passes |
| a machine freezes for 1 s | it receives 2,115 messages that it does not need | passes |
| moves make new neighbours, for 100 s | 1,571 markers wait for a dial | passes |
| one spare joins, and then eight | 3,872 markers wait for a dial; gaps of 244 and 278 ms | passes |

The tests tell the two remedies apart. With only the relays turned off, 16 of the 20 stalled paths make a late gap. With only the early
dialling turned off, both tests of dials fail, and the paused workers still do no lasting harm.

## The checker for extra work at a late worker

A limit on the messages for each tick would need a different number for every cluster, and would miss one request from each of a hundred
neighbours. So `late-worker` lists what a worker may be sent on the tick lane by one that is ahead of it, and forbids all else. It holds
in every seed, whatever the faults. On c836766 it failed 76 of the first 400 seeds.

It first allowed one ping on a link for each tick. That failed 24 seeds of 2,000, and wrongly: pings keep links open, at long intervals, also
while the run stood still. It now allows one a second, which is stricter whenever ticks are being published.

A repeated frame is excused if the sender's host has reported the link as broken or stalled. All the links to a frozen machine stall,
so a scenario counts what such a machine receives. Our first version of that test counted what was sent to it, and failed wrongly:
most of those copies are dropped by the relay, whose own link has stalled too.

## The checker for runaway imbalance

`balance` demands that no worker has over 2.5 times the median's work for ten ticks in a row, in runs without faults. The seeds'
clusters have too few tiles for any load to run away, so its planted bug, [the old budgets for moves](relief.md), names a scenario.

| 60 workers on six cores, and two fires that spread fast | the most work over the median's, from tick 30 |
| --- | --- |
| the present budgets | at most 1.9 |
| the old budgets | over 2.5 from about tick 65, and up to 3.8 |

**Wrong guesses.** We first judged the reported times of the steps. Where workers share a core, all take nearly as long as the
fullest, and the ratio was about 2 with either budget. The checker now reckons work from cells and from the simulator's true speeds.
We also expected the old budgets to fail with a core for each worker, and they did not. They fail only where shipments are late
because of other work, and where a worker has so many tiles that the least budget, two tiles a tick, is negligible.

## What is not modelled

- A kernel spends time on a packet when it arrives, and a process when it reads it. Here both are paid on arrival.
- The time for which a job waits for the core is not reported to the worker as stolen time.
- The leader's planning, the stores' hashing and the traffic with etcd take no time of the core.
- Real networks of this size may delay packets to a peer that has not been used for a while.
