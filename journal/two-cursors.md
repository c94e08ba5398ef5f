# Whole ticks wait to be due

## The problem

The leader sealed ticks 0.7 s ahead, and the workers sat on them until each was due. So any machine's hiccup was a late tick: a worker
that was frozen for 600 ms gave a gap of 635 ms. A prototype that stepped each tick once it was sealed, and held it at the gateway, gave 107.
It left half of its traps open, and made no progress in two simulated runs of 2,300. This entry is about the protocol. The workers' versions of their tiles have their own.

## The design

`TickAssembler` has two cursors. `whole()` is the last tick of which every shard has reported, and `tick()` is the last that was published.

**The reserve is only reports that nobody has added up yet.** The prototype checked a tick when it was whole, and put the result in a queue, in
the leader and again in the gateway. We leave the reports where they are, and call the old code when the tick is due. That settled several traps at once:

- Two replicas are compared before the tick is published, if both have reported by then.
- An error in tick T halts the run after T-1, as before, and not seven ticks sooner.
- Seals, records, saves, pauses, stops, upgrades and the status need no change, since they all follow `tick()`.
- The interval by which the sealer shortens its lookahead is the clients', so it cannot starve workers that are ahead.

Five things follow `whole()`: the search for a silent worker, the waits for reports, the tick from which an heir begins, load samples, and the health monitor's clock.

**A worker's alarm waits** until the ticks that were whole before it are published. A crash is blamed on the tick after the reserve. At first it was
not, and the replay of the reserve counted as progress, which gave a crashing model one more rebuild and one more rollback.

**An heir is named only once its starting point is recorded.** The prototype checked the rebuild against a held tick, which is sooner. But only the
lost worker has reported the ticks between the record and the heir, so a leader that then dies takes those reports with it, and no later one can publish them.
`rebuild.pml` finds that with `BUG_HEIR_IS_NAMED_AHEAD_OF_THE_RECORD`. Waiting leaves two periods for two entries and two steps, which hides a quick
rebuild (`Reserve.HidesAQuickRebuild`), and costs a slow one nothing, since the reserve is spent before it ends.

**Reports carry the pace.** A leader or a gateway that holds a tick must know when it is due. Our first rule was to hold ticks until some heartbeat or
log update had told the pace. The simulator's new checker, `not-early`, failed 10 seeds of 2,800, by up to 226 ms: a new leader had taken
an old pace from a spare, which hears of none while it is idle. The workers that stepped a tick always have the pace under which it was sealed, so they now send it
along, and both waiting rules are gone. The checker then found an old bug, which had only hurried the workers: a new leader judged a pace by the time
of an old heartbeat, and began a new one in the past. For a while a gateway took the pace only from reports of the generation that it knew. A new one, whose reports
came before its log, then had no pace at all.

**A leader whose clock has stood still** now takes the workers' time. It used to publish whatever they reported. Holding ticks by a late clock would have left
the gateways, whose clocks are right, with that much less reserve for good.

**The health monitor** first saw only the published ticks' gaps. That never evicts for a hidden gap, but a link that doubled the ticks was then found only after it had
drained the reserve, 1.4 s later, and three scenarios missed their 15 s. It now goes by the times at which ticks were whole. It excuses a window in which the reserve
never ran out, unless most of its gaps are long, since then it soon will.

**A coin that every change of timing tossed again.** Two workers that reach only each other were both evicted as slow, and only one was then called cut off.
The other passed the test of its link to the leader, and its return halted the run for 25 s, in half of the seeds, with or without a lead. A machine for which the run has
waited must now also reach a worker that is not evicted. All eight seeds pass.

## What it gains

`valleys-8m` on two workers and two gateways, 300 ticks, on a host whose load was 160. A worker, the leader, etcd's leader, a store and a gateway were each frozen for 500 ms.
It is one run of each, without queries. `bench/freezes.py` is the full-size version.

| ms | `--lead 0` | the default |
| --- | --- | --- |
| gap, p99; worst | 121; 525 | 107; 110 |
| whole gap, worst | 523 | 663 |
| reserve, median; least | -9; -429 | 666; 108 |
| input delay before the faults, worst of six | 895 | 915 |
| input delay under the faults, worst | 1,186 | 1,186 |
| the workers' peak memory, MiB | 148 | 386 |

The whole gap is longer, since a frozen leader or etcd now holds up the workers, who wait for each seal, where it held up nothing before.

## What was not done

**A rollback gives up the reserve.** To delay the rollback until the reserve is published gives the same gap, the load and the replay, but later, and with longer
without queries. Only publishing the old generation's reserve during the load would gain, by up to 0.6 s. Records of two generations would then alternate in one stream, and no query
could see those ticks. Runs for which the gap matters rebuild, and a rebuild does use the reserve.

**No stretch.** Spacing out the last few ticks would keep gaps under 200 ms for stalls of 1.1 s, but would delay ticks that are whole and due.

**The prototype's two stuck seeds** cannot be replayed on this code. One was of a run that rebuilds, which fits the lost reports above. A leader that was blocked
also published again only on the next report, and workers that stand at the horizon send none. It now tries whenever a whole tick is due.

## Wrong guesses

- That a stall could be left to `short_of_lookahead`. A worker that is ahead always stands at the horizon, so it now counts only in a tick that was not begun early.
- That twenty failing scenarios were the judges' doing. Fifteen passed again once the simulated copies stopped costing each tile two readings of the clock.
