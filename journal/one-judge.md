# Towards one judge of slow machines

The aim was to replace six judges by one table of waits, one trigger, one probe and one standing for each machine. **Only the probe is one now.**
`HealthMonitor`, `BlockedWorkers`, `PathWaits`, `Suspicion`, `ReplicaMonitor` and `Checkpoints::blame` all remain, and `Quarantine` has gained a way in.

## A link is judged in the middle of a tick

[A move through a very slow link](bugs/bug-move-delays-an-eviction.md) made one tick take 4.2 s, and links were judged only by ticks that had ended.

`PathWaits` now sees from the heartbeats when a worker has waited 400 ms for frames that have been sent. It probes the ends of such waits, if they have waited three times as long as the median machine.
A link fails if its probes are late for 2 s, both before and after a machine at work has passed. It then leaves as one that makes most ticks late.

That one rule also tests idle machines, and replaces their test in three steps, the count of passes against failures, and the monitor's second look.
A failed test weighs a machine's waits fourfold, so it decides between the two ends of a path. That replaces the special case for two machines.

| simulated; seeds that fail | before | after |
| --- | --- | --- |
| `Eviction.AShardIsRebuiltElsewhereWithinFiveSeconds...` | its own seed | 0 of 13 |
| `SlowPair.GetsNoSoundNeighbourEvicted` | 7 of 40 | 0 of 140 |
| `FarTooSlowLink.ThatTheGridNeedsCarriesALoadToItsEnd` | 1 of 12 | 0 of 12, with each recovery. No change was aimed at it |
| `Eviction.SparesTheWorstOfManyBusyLinks` | 1 of 16 | **3 of 16** |

Saves and rebuilds changed in between too. The last row is an open bug: one of those three is the monitor's verdict, and one a probe's, just after a tick of 1.06 s. The third was not traced.

**Wrong guess: "one budget is enough for any probe."** A probe of a machine at work waits behind its frames, and the worst busy link was evicted with 3 seeds of 9, its own among them. Such a suspect now gets four budgets, and a control one.

**Wrong guess: "only `PathWaits` blames a slow pair's neighbours."** The monitor did too, since a neighbour has as many slow peers as the pair. A link that has passed its test is now not blamed for round trips of seconds.

**Wrong guess: "probes are too small to matter."** The first version probed the ends of every long wait. With all links full, the first save then came after 40 s or more with four seeds of five, against 36 to 40 s.
Hence the comparison with the median, and probes that grow rarer while no other link passes.

## A host that stalls is not a slow link

On 300 real one-core machines, stolen time lengthened round trips, and so was taken for a slow link. Such a worker was rebuilt though it was alive, which gave 14 s of gaps of 300 to 700 ms.
Or it was drained in slices that were sized for that link: in a run with 19 evictions by tick 324, drains shipped three shards' worth.

Among 32 machines or more, one whose step has stalled in the last 45 ticks now has no symptom of its link, and a failed probe does not hurry it. It can still leave for its processor, by ordinary moves, one at a time.
This has unit tests. Its gain was not measured by itself.

## Leaving out many: built, and not used

The branch `judge-leave` charges each machine for its stalls, in steps and in round trips, over about 32 ticks. While the run is losing its reserve, those that cost over 2 ms a tick leave, worst first.
A tenth drain at a time, up to a third in all. Their stores stay in use, and they return after a minute with a whole share.

We replayed the rule for steps on real runs of `storm-600m`. A machine is gone 30 ticks after its verdict. Neither its moves nor its work are charged to the others, so these are upper bounds on the gain.

| a tick's longest step, ms | none leave | a tenth | a fifth | a third | 40% |
| --- | --- | --- | --- | --- | --- |
| bad hosts, no saves | 134 | 121 | 97 | 93 | 93 |
| the same set, d4218dbd | 138 | 134 | 123 | 108 | 104 |
| the same set, `--lead 0` | 161 | 146 | 135 | 112 | 107 |
| [the traced run](simulated-stalls.md), half for choosing | 57 | 53 | 48 | 48 | 48 |
| the half that was held back | 59 | 51 | 47 | 47 | 47 |

A host's mood lasts 3 to 10 s, so the speed of leaving matters too. Gone after 10, 30 and 60 ticks gave 82, 93 and 101 ms in the first row.

**In the simulator it failed.** These runs save every 15 s, and have slices of a sixteenth, since each of their bytes counts 16 times. The switches are on `judge-race` and `judge-race-old`.

| 304 machines, held-back trace | runs | result |
| --- | --- | --- |
| nobody leaves for stalls | 3 | lags of 13, 13 and 23 s in 180 ticks; worst gaps of 0.5 to 1.0 s |
| up to a third leave | 6 | each broke the limit of 128 links to a machine |
| later source, nobody leaves | 4 | 120 to 160 ticks in 400 s of simulating; mean gaps of 160 to 330 ms |
| the same, a tenth or a third leave, with no limit on links | 10 | nine did not finish 80 ticks in that time. The other had mean gaps of 242, 198 and 154 ms as it went from 304 shards to 261 |

Each empty seat makes its senders want a link to another forwarder, and drains want links too. That is the likely cause of the broken limit.
We traced one slow run, of 128 machines on the earlier source. Eleven were leaving when a late worker was suspected, and 19 rebuilds then began and were called off in 3 s.
The later source has patience against that, and its slow runs were not traced. Try the rule again only with rebuilds counted, and with room for its links.

At 128 machines, half of the old judges' runs and nearly all of the rule's ran out of time, so they compare nothing. Two replicas on those 128 had mean gaps of 204 to 241 ms and worst gaps of 0.6 to 1.1 s, where one replica had 144 to 395 ms and 3.6 to 11 s.
That was before a lost frame stopped waiting for the router's credit, which may be what made those gaps.

## Not done

- **Fewer machines for a shorter tick.** The runs that were to show it did not finish. The number of workers follows the old rule.
- **A stalling machine forwards until it is empty**, since groups follow from the tables. Its store stays a hub.
- **Relieving a large machine within a second.** By arithmetic, moves cannot. A shard of `storm-2b` on 25 machines has 700 MB, and going from 120 ms to 70 ships 40% of it. That is 1.2 s of the whole link, after 0.7 s of sealed ticks.
