# Saves take what the ticks leave

The pace and the unpaced windows have since changed: see [a save is an even trickle](even-saves.md).

## The problem

With default options, `storm-2b` on 25 machines of 8 cores fell 43 s behind, its saved tick grew 98 s old, and the kept messages tripled its memory. A save every 5 s cannot fit those links.
So each became overdue after 7.5 s, and then [held up the ticks](bugs/bug-full-links-starve-the-saving.md). Late ticks brought copies of frames, which made them later.

`--link-mbit` had hidden this, since its stores were on free links. Now each capped machine has a worker and a store, and `storm-42m` behind 120 Mbit/s is a sixteenth of those 25 machines.

## The rules

| rule | in place of |
| --- | --- |
| A part is sent while the worker has half of its reserve, or is idle, and ships no tiles. Its windows keep a queue of 6 ms | [slack and overlap](younger-saves.md) |
| Once its spread is over it has a floor, which ends it in 15 s more. Below that, its windows stay open to 25 ms of the floor's rate | a deadline, and ticks that were held back for it |
| It presses only if its order has no spread: somebody waits, an attempt has failed, or a sent log is three quarters full | pressing whenever it was overdue |
| While writers keep their floor, they keep their last copies, the next order waits, and no arrears grow | a wait of 5 s at most, while most were uploading |
| No store receives more than two other machines' parts | a short copyset that borrowed a store |
| Messages that leave their machine are tight, also in the sent log | tight subframes only |
| If the median marker of the median recent tick takes over 20 ms there and back, copies of frames wait 16 times the excess, and 400 ms at most. A silent path is still relayed at once | fixed waits |

## What we measured

Four rigs ran side by side on a machine of 32 cores, with `--pin`. Every tick was right. The new builds also compute ahead, and both replicas share a part. They still tightened on the loop.

| | one replica: worst lag, s | oldest saved, s | two replicas: worst lag, s | oldest saved, s |
| --- | --- | --- | --- | --- |
| target | 0.6 | 30 | 0.6 | 30 |
| before (a9d8fd78) | 11.5, 13.3, 18.1 | 64, 63, 69 | 35.3, 36.6, 35.1 | 66, 59, 77 |
| **now** | 0.01, **2.7**, 0.43 | **30.5, 38.0, 34.7** | 0.02, 0.02, **0.95** | 22.1, 15.5, 27.0 |
| another series, while every copy of a frame still waited on a crowded link | 0.01 at worst | **30.8**, 24.9, **31.6** | 0.02 at worst | 12.4, 15.7, 12.3 |

Each run below leaves something out. Runs of one build differ by seconds, so small differences mean little.

| without | one replica: worst lag, s | oldest saved, s | two replicas: worst lag, s | oldest saved, s |
| --- | --- | --- | --- | --- |
| tight frames | 10.1 | 48 | 0.01 | 31 |
| the allowance for queues | 4.1 | 43 | 1.5 | 30 |
| even copysets | 0.2, 3.0 | 39, 45 | 5.4 | 41 |
| computing ahead | 0.43 | 34 | 0.33 | 22 |
| that, and the allowance | | | 3.2 | 22 |
| all four, so that only the saves yield | 14.4 | 41 | 9.8 | 55 |

So yielding alone makes the saved tick younger, but with one replica it gains no lag. The links must carry fewer bytes too.

**Two runs of six miss the lag.** In the worse, the host kept the machine's cores waiting for 73 s in all, and the mean step took 34 ms where the rig is meant to have 23. But the best had nearly as much, and we did not trace either.
The other series suggests that this rig prefers the longer allowance, which real machines did not.

**One replica misses the age in five runs of six.** The saved tick's greatest age is two saves, and a save is bound by the busiest machine's link. At the end that machine holds 6.3 million cells where the mean is 5.2.
Its two remote copies are 100 MB, and its messages and moves leave them about 6.5 MB/s of 15. So a save takes 15 s or more, with that link full. Only fewer bytes would shorten it.

## Did announcing on three copies stop the saving?

By the code and the rig's records, it did not stop it. But it made the saved tick older, through a rule that predates it. A new order made the writers drop their third copies, and the next order came at most 5 s after the manifest.
The stores then fetched those copies over links on which the next save was already pressing, and until they had, neither that tick nor the next could be announced.
On the rig the old build announced tick 417 only at tick 750, after tick 269 at 499. The promise stays. Writers now send all three copies before the next order, and a store that still lacks one fetches it as soon as it hears of a later order.

## Wrong guesses

- **"With the rules changed, the saves will fill the links."** They took 17 to 20 s, with the mean link 59% full. Sampling each link showed one store receiving 14 MB/s all the time, and its machine was evicted as slow.
  Eight stores make two copysets and a short one, which borrowed that store. So do 25, 50 and 80. With nine machines and the same capacity in all, a save took 13 s.
- **"A crowded link should get no relays."** The first rule delayed every copy, from a usual round trip of 10 ms. On 43 real machines that is common with no queue, and paths that wait for a retransmission are too.
  That build relayed 2,146 times where d4218dbd did 7,056, and fell 20 s behind against 5, though much of that was the tightening, below. Only a path that moves now waits.
- **"A part that lags needs a wider window."** With all links full, in the simulator, four times the window took the first save from 37.5 s to 39.6. Connections share a link equally whatever their windows, and the last copies took more.
- **"Last copies are always best sent by their writer."** Sent to or from a machine that was being emptied for its link, they stretched its hand-over from 10 s to 15. They are left to the stores there.
- **"Writers that lag may as well leave their last copies to the stores."** If most lag and the stores share their links, an order at once threw half-sent copies away, and `FullLinks.DoNotStarveTheSavingWhileTilesMove` failed.
  Waiting for all of them took 28 s, after a save of 25. So the order waits 5 s at most there, as it used to, and what is still unsent then is fetched again.
- **"Tight frames change only sizes."** They exposed two old bugs, by changing which moves were made and how long a tick took:
  - Tiles at a front are mostly blank, and were counted at their full size. One such shipment raised a thin link's budget from 124 KB to 736, and the next move made a gap of 229 ms. A link is now credited with at most twice what it carried.
  - With only two workers, a far too slow link was noticed only if one tick took 25 s. The tests of their links now decide between them.

## Costs

- Tightening takes 2 to 3 ns a message on the worker's loop, and loosening as long, on a loaded machine. On pages that are not warm they took 3.5 and 7. Each saves 1.75 bytes, which cost a one-core machine about 19 ns.
  That sum misled us. On machines of 8 cores the loop is on the tick's path, and tightening there cost a late tick 21 ms, give or take 6. It belongs on the stepping threads.
- When every link is full, a save is slower than it was: 29 s against 20 in `AllLinksFull`, where the ticks get the difference.
- An eviction can take over 5 s if tiles are on their way to a link that has just slowed, since only ticks that have ended are judged. That was so before, but its scenario now meets it with its own seed.
- Uploads overlap steps now. Without a reserve, that [lengthens some gaps](younger-saves.md#options).
- Even copysets add up to four copysets, and so as many triples of disks whose loss is fatal. Clusters of under seven stores keep the old ones for that reason.
