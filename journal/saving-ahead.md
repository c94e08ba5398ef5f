# Saving faster while the run is ahead

## The problem

On 45 real machines the saved tick was [42 s old](real-runs-ahead.md#after-the-mends) though the run was ahead, since each save took its whole floor. A recovery replays from that tick.

An upload's window shrinks when its round trips are 6 ms longer than the shortest. Real round trips vary by more than that with no queue at all.
The simulator shows the same symptom: with up to 10 ms of jitter each way, and links that could carry a part in a third of a second, a save took 19 s. That this is also the cause on real machines is inferred, and not measured.

## The rules

What a worker has beyond three quarters of its lead is spare.

1. Its windows put up with a queue of a quarter of what is spare, up to 40 ms. That is about 30 ms by default. As the reserve falls, the queue goes back to 6 ms.
2. If its last part was in time, it does not spread the next over the interval.

## What we measured

The rig ran `storm-42m` on eight one-core machines, or `storm-21m` with two replicas, three times each on a quiet machine. Every tick was right.
In these runs half of the lead was spare, the queue was an eighth of that, and the second rule had no condition. The switches are on the branch `saves-exp`.

| link, Mbit/s | rules | oldest saved tick, s | its mean age, s | worst lag, s | median reserve, ms |
| --- | --- | --- | --- | --- | --- |
| 480 | neither | 8.6, 8.6, 8.6 | 5.3, 5.3, 5.3 | 0.01 | 638 |
| | both | 7.4, 7.7, 7.6 | 4.0, 4.0, 4.0 | 0.01 | 640 |
| 220, as on 45 real machines | neither | 14.6, 15.3, 13.7 | 7.3, 7.7, 7.3 | 0.01, 0.01, 0.12 | 628 |
| | the queue | 13.0, 13.4, 13.2 | 6.9, 6.8, 7.0 | 0.01, 0.01, 0.14 | 625 |
| | both | 14.0, 15.8, 15.7 | 6.7, 7.1, 7.0 | 0.02, 0.02, 0.16 | 622 |
| | both, with a queue of 100 ms | 12.5, 13.6, 13.8 | 6.4, 6.6, 7.4 | 0.01, 0.05, 0.14 | 617 |
| 120 | neither | 36.8, 31.2, 38.8 | 16.7, 14.4, 15.5 | 0.5, 0.1, 6.1 | 629 |
| | the queue | 31.1, 35.5, 35.0 | 14.8, 16.3, 15.7 | 0.3, 0.4, 3.3 | 472 |
| | both | 46.2, 38.0, 31.7 | 17.6, 16.1, 15.0 | 3.3, 5.1, 0.6 | 398 |
| | both, with a queue of 100 ms | 35.7, 37.5, 35.5 | 17.4, 17.6, 15.7 | 0.6, 1.5, 2.8 | 367 |
| 120, two replicas | neither | 21.4, 22.5, 13.5 | 7.7, 7.7, 6.2 | 0.01 | 650 |
| | both | 33.4, 23.5, 21.9 | 9.8, 9.5, 7.5 | 1.0, 0.01, 0.25 | 643 |

- **The rig's round trips do not vary**, so its saves were bound by their links already. The queue gains a tenth at 220 Mbit/s. At 120 it gains nothing and costs 150 ms of reserve, so now only a quarter of the lead is spare.
- **Not spreading gains a quarter where links have room, and loses where they do not.** Hence its condition.
- **With two replicas it loses.** A shared part's last copy only stands by. Sent at once, it doubles the bytes, and can make the quorum in the wrong zone. Such parts are still spread.
- The rules as they now stand were not run on the rig, nor on real machines. In the simulator, with that jitter, a tick is announced 0.2 s after it is published, and 0.7 s with twice the jitter. Without a lead it is 19 s.

**A wrong guess.** "A run that is ahead should save at full speed" holds only if its links have room. On a full link the reserve buys no bytes.

## Loading from many stores: not built

A lost machine takes its own store with it, so two stores serve its shard. That took 0.7 s of a rebuild's 4.
Giving each chunk's last copy to one of W further stores, in turn, would cut it to 2/W of that at best.

- **The odds.** Of the 19,600 triples of 50 stores, about 20 hold all copies of some chunk now. With W = 8 it would be 400 to 800. So three disks that are lost before any repair would lose the saved tick in 2 to 4% of cases, and not 0.1%. Any two may still be lost.
- **The leader judges a save by its copysets.** A chunk on stores of two copysets can lack a quorum while each copyset has one, and the save would then stand for 40 s.
- **In a routed cluster, links are scarce.** Copysets are made of machines that are linked already, and chunks for other stores may have to pass a hub.

The replay is the larger part, and grows with the saved tick's age, so that came first.
