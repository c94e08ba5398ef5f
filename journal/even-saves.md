# A save is an even trickle, and goes round starved machines

## The problem

On 50 machines of 8 cores, a run with no reserve [left each save to its floor](real-runs-ahead.md#after-the-mends), so the saved tick grew 40 s old. The target is 20 s.
An unpaced run did the opposite: it kept 4 MiB in flight to each store, and the frames queued behind that.

The saved tick's greatest age is two saves and about 2 s. So a part of 300 MB must end within 8 s, which is 80 MB/s to other machines, about as much as its messages.

## Processor time is not the cost

| one machine's save of 300 MB, with 900 MB arriving at its store | processor seconds |
| --- | --- |
| the store, on the rig: copies 33%, hashes 9%, the cipher 7%, and the rest sockets and files | about 0.4 |
| everything, on real machines, estimated from the profiles of two runs | about 4, of which the tunnel has a third |

Over 8 s that is half a core of eight, and nothing that the worker or the store does twice is over a fiftieth of a core. Each byte is hashed once by its writer and once by each store. We changed nothing there.
Yet saves made a tick of 8 real machines 11 to 42 ms longer, mostly in the frames' first hop and at the boundary after the save's tick.

## The rules

| rule | in place of |
| --- | --- |
| A part keeps an even pace that ends it within 7.5 s, or its spread, whether or not the ticks have time | nothing until the spread was over, and then the floor |
| Unless somebody waits or reserve is spare, it sends one part of 256 KiB at a time, at most half as fast again as that pace or its spread | whole windows at once |
| Behind its pace, a window is what the link's best rate of the last half second carries in a round trip and 12 ms | a window that any jitter shut |
| An unpaced run presses only when 4 s behind that pace, or below the floor | 512 KiB a thread for each store whenever three chunks waited, and pressing after the spread |
| A [starved machine](where-the-time-goes.md) stores only its own part. Others take one part more each | two parts for every store |
| A paced worker keeps warm pages for one version, and steps beside the packing | waiting for the packing whenever it was behind |
| A step that does wait has the rest packed by one job | a job for every eight chunks |

The floor stays, for links that the ticks fill. They never show a good rate, so there the third rule opens no window, and the pace takes only what the old windows would.

A rate is measured over a train of parts, from the sending of the first to the answer to the last. The spacing of answers would have been simpler, but a busy loop reads them in bunches.

## What we measured

Eight real machines ran the rig's fire unpaced, once each. Runs differ by about 8 ms.

| | a tick, ms | first hop | worst gap | oldest saved, s |
| --- | --- | --- | --- | --- |
| no saves | 84, 89 | 19 | | |
| before | 95, 131 | 33, 55 | 1,309, 2,000 | 17 |
| the first three rules, and pressing when 1 s behind | **79** | 15 | 238 | **15** |

**That was not enough on 50.** In a paced `ridges-2b` the saved tick was up to 21 s old for most of the run and 31 s at its end, and 42 s in an unpaced `storm-2b`.

- Sound machines had written their copies after 4 to 8 s. The two to five whose hosts took more than they got wrote 20 to 60 MB a second throughout, and the save waited for them. Hence the fifth rule.
  It adds two copysets for each starved machine, and so as many triples of disks whose loss is fatal: about 30 of 19,600 in place of 20.
- The tick after a save's had a gap of 110 to 590 ms whenever there was no reserve, and was the worst of both runs of `ridges-2b`. Hence the last two. They cost a paced worker one more copy of its tiles in memory.

On one overloaded machine, 18 million cells ran for 45 s, once each. A paced run that was far behind had a saved tick of at most 19.5 s, against 34.5.
**An unpaced one had 17.3 against 14.2**, since starved stores answer late, and a part then falls back to its pace where it used to press.

## Queries

In that paced run, a query's p99 was 405 ms, and the gaps' 266. At one gateway, a query waited 41 ms on average for its tick to be published and 10 ms for its owners, and one in 200 was bound again.
A worker with no reserve has left the published tick, so a query waits for the next. Its p99 follows the gaps', and only shorter gaps lower it.
To keep one version while behind would answer at once, but adds a quarter to the step of the machine that everybody is waiting for. It was not built.

## Not built

- **A starved writer could send each chunk once**, and leave the third copy to the stores. A repair begins only after the manifest, and takes three chunks at a time, so the tick would be announced later than now.
- **Uploading only while a worker waits for its neighbours.** That is when the slowest machine's frames need the links, and its store receives in any case.
- **Rarer, shorter saves.** One of 6 s every 12 s is as young as two of 8 s, with a quarter fewer bytes. It costs a third more while it lasts, and a run without reserve cannot hide that.

## Two things that the redrawn scenarios showed

- `FullLinks.DoNotStarveTheSavingWhileTilesMove` needed two saves in a minute, and missed. A new order drops half-sent last copies, and the stores fetched those from their first byte. A repair now goes on from what has arrived.
- `Versions.AreNotMadeByARunThatCanOnlyJustKeepThePace` met one step of 81 ms among steps of 85. That both left time to spare and lowered the expected cost of copies. The cost now follows a mean of recent steps.

**A third is not mended.** At cf4dd0c0, `rebuilding.AllLinksFull.ARunThatIsBehindAndKeepsMovingTilesGoesOnSaving…` saw no save for over 40 s. The order waited 3 s for a newer tick, and the largest part then had its full share of its link for 31 s, at 400 KB/s to each store.
Four chunks of 4 MB and three small ones cannot be dealt evenly to three stores: one got 14.0 MB of the quorum's copies, where the mean is 12.6. A better deal gains half a second, and over one is needed. Smaller chunks on slow links would gain three.
That save took 37.5 s [before the pace](saves-that-yield.md#wrong-guesses), and 37.9 with a later draw, so the limit has little margin.

## Tests

`LargeParts.TakeOnlyTheirEvenPaceFromLateTicks` replaces the test that late ticks gave a part nothing before its floor, which is what made the saved tick old.
`LargeParts.KeepTheSavedTickYoungInARunThatIsBehindThoughRoundTripsVary`, `LargeParts.TrickleOutOfAnUnpacedRun`, `StarvedMachines.StoreOnlyTheirOwnPartsOfACheckpoint` and `EvenCopysets.GiveAStarvedMachineNoOtherMachinesPart` are new.
The simulator has no cold pages, and its jobs end together, so no test covers the last two rules.
