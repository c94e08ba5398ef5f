# Replicas were merged

Commit 1759953, which [had been set aside](replicas-set-aside.md), was merged with all the fixes made since. This entry says how the result was tested,
and what that found. All times are simulated.

## What failed after the merge

| test | cause | change |
| --- | --- | --- |
| seed 77 of `--spot-stores`: a save named tick 50 after the client had seen 57 | The gateway that had published tick 57 had restarted, and the run had rolled back before the tick was recorded. So no process remembered it. | After a rollback, and when it hears a new gateway, the leader takes every sealed tick for published. The next save can wait one lookahead longer. Transcript 232 fails without the second half. |
| `FarTooSlowLink.IsDroppedIfItHoldsUpALoad` | One side ordered no checkpoint during a first replay. The other looks for a slow link only while a checkpoint is under way. | A replay puts the saving at most 5 s in arrears. |
| `FarTooSlowLink.IsDroppedIfItTakesLongOverEachPartOfALoad` | The same, and two more. A leader that took over just before the rollback owed no save, and the 14 s for which the worker waited for its load order were not counted. | Both now count. With the first change alone the machine was dropped 59 s after its link was capped, and with all three after 42 s. The last two were not timed apart. |
| `FullLinks.DoNotStarveTheSaving` | It wants a tick beyond 90 saved within 60 s, and one save takes 38 s on its links. The checkpoint was of tick 90, since the lookahead now shrinks while ticks are slow. | The lookahead is at least five ticks again. The checkpoint is of tick 91, and still takes 38 s. **So it passes by one tick.** |
| seeds 412315 and 413139 with two replicas: the alarm "a tile has two owners" | One replica had loaded a resting tick whose copies were failing, and saved it again. Its partner was still loading, and took the chunks of both checkpoints. | A worker that is told of a later checkpoint discards what it has loaded. Transcript 233 fails without that. |
| two tests of `ManyStores` | Their fixture knew neither that stores keep the manifests, nor that a store counts as leaving only after 2 s. With that mended, one showed a real fault: a store that the spread list named twice began a needless third copyset. | Dealing ends when every store has been used. |

Reading that code showed another fault. If one zone had most of the stores, the last copysets lay wholly inside it. A store of another zone is now used again, at the price of more load on a small zone.

## The quorum first

The merge kept the released uploader, and gave it only the order within each store's queue. All three copies of a chunk still left together, so a save took the whole spread.
Now the writer releases the quorum over the first half of the spread, and each last copy as much later as that takes.

| from the order to the manifest, on idle links | before | after |
| --- | --- | --- |
| four workers of 16 MB | 2,770 ms | 1,723 ms |

About 640 ms of both is the wait for the ordered tick. The quorum spans two zones where the copyset does. A store that fails, or is silent for 1.5 s, releases the last copies early, or else a long
spread would make the worker look cut off.

The price is that a saved tick has two copies for up to half the spread, which is 1.9 s by default, and less in proportion for parts under 32 MiB. If both machines are lost in that time, the run waits for one of them.
On full links nothing is gained: 37.8 s before, and 38.4 s after. There two of four stores are in both copysets, and take most of the bytes.

## Moves just after a link is capped

`FreeLinks.KeepTheTicksOnTimeThoughACheckpointIsOverdue` passes with balancing on, so we did not take a change that turned it off. To see how safely, we ran it with 570 to 620 tiles for each worker, in steps of ten.

| balancing | worst gaps, in ms |
| --- | --- |
| off | 101, 101, 100, 100, 101, 101 |
| on | 101, 100, 100, 153 (the test), 100, 589 |

In the last run the balancer moved 800 KB to join two ranges, 2 s after the cap, and moved most of it on again two ticks later. No checkpoint was overdue yet, so
[nothing had lowered the budget](lasting-machines.md) of the fast link. That is still open.

We tried forgetting every link's speed after ten ticks without a shipment, or after two, as TCP does when idle. The gap of 251 ms with 640 tiles stayed the same:
those two slices had only 234 KB each, which is already the size for a link that has never been timed. And no sizing helps a move that was sealed before its link slowed.
Only a move that could be called off, or tiles that were copied ahead of their tick, would cure that.

## The fifteen conflicts of meaning

These are the places where both sides were right by themselves, and wrong together. Numbers are transcripts.

| | what must hold | tests |
| --- | --- | --- |
| 1 | A gateway publishes nothing under a contradicted log, but goes on under an unconfirmed one. | `Conflict.ReportsArePublishedUnderAnUnconfirmedLogButNotUnderAContradictedOne`, `Conflict.ALeaderCanWithholdTicksBeforeItsLogIsConfirmed` |
| 2 | A heartbeat that comes by an aggregator shows a foreign store and a dead disk. | `FailureDetector.AnAggregatedHeartbeatShowsAStrangerAndADeadDisk`, 107 |
| 3 | Answers to a roll call wait for no batch, and a leader that nobody hears is noticed. | `230-roll-call-through-an-aggregator`, 159 |
| 4 | Lazy witnessing calls each new store, and overwrites no evidence. | `ManyStores.ANewProcessIsCalledEvenIfItHasWitnessedEverything`, `.OnlyAnEntryOnWhichNothingReliesWaitsForItsWitnesses`, `.AStoreThatIsBehindKeepsEvidenceAgainstTheLog` |
| 5 | A standby reads a large log once and checks the run's name, and a takeover has time for its roll call. | `LargeLog.EachStandbyReadsItOnceAndOneLeads`, `.AStandbyThatFollowsItTakesOverWithoutReadingItAgain`, `Takeover.InAClusterWithAggregatorsDelaysNoTickAndDialsNobody`, `test_a_second_run_does_not_take_over_the_log_in_etcd` |
| 6 | A large update is neither repeated nor overtaken. | `AggregatedLargeLog.NoUpdateTakesAnAggregatorWhileALargeOneIsUnderWay`, `LargeLog.ANewLeaderSendsALargeEntryOnlyOnce`, `.ASlowLinkCarriesEachInputOnce` |
| 7 | A forwarder that waits is not blamed, and a replica that blocks is dropped without a rollback. | 26, 27 |
| 8 | Copysets leave out leavers, leader and writer agree on them, new homes respect pairs and zones, and a second save outlives its leader. | `ManyStores.NoCopysetHasAStoreThatIsLeaving`, `.WorkersOfAMachineThatIsInTwoCopysetsUseBoth`, `.ANewHomeIsInAFurtherZoneAndNotBesideAPartner`, 231 |
| 9 | A part presses before its machine would be evicted, the writer outlives its tick loop, and the quorum goes first. | `Exchange.APartThatGetsNoTimeLagsAndPressesBeforeItsMachineWouldBeEvicted`, `Replicas.ASurvivorThatHasBeenDrainedStillDeliversItsPartOfACheckpoint`, `FreeLinks.CarryTheQuorumInTheFirstHalfOfTheSpreadAndTheLastCopiesInTheSecond` |
| 10 | Subframes count against memory, a repeat is no progress, and the backlogs' shares add up to at most one. | `Exchange.TheSubframesOfARelayedMarkerTakeRoomToo`, `.AFrameThatIsRepeatedOrFollowsAWholeReplicaIsNoProgress`, `.ScatteredMessagesTakeRoomForTheirIndexes`, `ForwardedExchange.SubframesOfThisTickCountAgainstItsMessagesAndAreStillForwarded`, an assertion in `margins.hpp` |
| 11 | A leader computes nothing after a stop during the start, or if its launch would end too soon. | 29, 73, 157, `FinishedRun.ALaunchThatWouldEndSoonerStartsNoGeneration` |
| 12 | A profile goes by the aggregator, and can still be relayed. | `Exchange.AProfileGoesByTheAggregatorAndIsStillKeptForASecondWay`, `.AProfileTakesASecondWayIfTheLinkToTheLeaderStalls` |
| 13 | A request to leave has one term, and folders of version 9 open. | 31, 32, `Codec.AnEntryOfVersion9KeepsItsHashWhereverItIsSent`, `test_frozen_runs.py` |
| 14 | The model's API keeps its names, and `omits`. | `test_compile_errors.py`, which also compiles `examples/blight` as it was released |
| 15 | The planted bugs fit the code, and are caught. | `planted_bugs_still_apply`, `make test-planted` |

The loss of both replicas with their disks just after a save is tested by `Replicas.MayBothBeLostWithTheirDisksJustAfterASave`, and with real processes in `test_fault_replicas.py`.
A flipped bit in one replica is tested by `test_a_flipped_bit_is_named_and_leaves_no_trace_after_a_resume` and `test_fault_bad_memory.py`, and the comparison itself by `TickAssemblerTest`.

## The sweep

| flags | first seed | seeds | failed at 710bfab8 | failed at 168fd69b |
| --- | --- | --- | --- | --- |
| `--only-replicas 1` | 400001 | 3,200 | 0 | not run |
| `--only-replicas 2` | 410001 | 3,200 | 2 | 0 |
| `--only-replicas 1 --indirect` | 420001 | 3,200 | 0 | not run |
| `--only-replicas 2 --indirect` | 430001 | 3,200 | 4 | 1 |
| `--spot-stores` | 440001 | 3,200 | not run | 0 |
| `--log-loss` | 450001 | 3,200 | not run | 0 |
| `--large-inputs` | 460001 | 800 | not run | 0 |

Five of the six failures were the mixed checkpoints above. Two findings are open:

- **Seed 432409 fails `progress`.** Its only shard is written by a replica that needs over a minute for 27 MB, after a link was made slow for good. The partner is not tried instead.
  No other part shows that the stores work, so nobody is blamed. The bytes were still arriving, and the status named the worker. [The partner is now tried](bugs/bug-slow-writer-keeps-its-part.md).
- **Seed 310347, with two replicas, failed `balance` at 014adf29,** in a first sweep of 2,500 seeds. After a forced repartition of a tiny grid, one of 34 workers had over 2.5 times the median's work for the ten ticks
  that were sealed with it, and 22 times in the last. We did not find the cause, and no later seed has shown it.

One run caught 34 of the 35 planted bugs. The other, a survivor that stays on its side, was expected to fail `progress`. We stopped its search after five minutes, in which it had failed
`healthy` in 21 seeds and `progress` in none: a machine is now evicted for it, and the run goes on. It now names `healthy`, and a run of its own caught it in seed 22.

The 66 checks of `tests/spec` pass.

## How it was merged

1759953 had renamed most files and classes, so a plain merge took 23 files that had since been fixed for deleted. Renaming the base and 897f3e2 by script first
left 678 conflicts in place of 953. The fixes for lost data and wrong answers were written under the old names, so that they could land alone, and were renamed by the same script.

Every name that a user sees is that of 897f3e2. The uploader is that of 897f3e2 too, since the saving's deadline reads its state. Stored structs only gain members
at their ends, so that version 9 is read without a converter.

## A later sweep

With the fixes that the first sweep of 20,000 led to, and the router, seeds 900001 to 910000 failed twice. Neither was the product's fault.

- **905092, `late-worker`.** A report was relayed after its link had broken. The checker dated the excuse by the sender's last marker, and a worker without ranges sends none. It now goes by the last report too, as it did for frames.
- **907900, `progress`.** An archive was written to two stores that had been lent empty disks, while the third's disk was dead. The injector then gave both their own disks back, and so destroyed every copy,
  which its plans rule out. `FaultInjector::find_disk` did not ask `may_lose`. It now leaves the store the lent disk's chunks in that case. Seed 678 of `--rebuilds` was the same.
