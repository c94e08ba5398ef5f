# Evicting a machine only if the run is better off

## The problem

In eight paced runs of `storm-2b` on [50 to 160 cloud machines](full-size-proofs.md), the leader evicted 32 machines that nobody had touched, and on [494 of one core](router.md) over 20 in each run.
A link was evicted if it was an outlier while ticks were late, and a processor if it was an outlier and one step overran. Neither rule asked whether the ticks would be any shorter without the machine.

On 50 machines with two replicas, ticks took about 130 ms before four evictions, and 150 after. In between, hand-overs at full speed shipped up to 636 MB in a tick, and the lag rose from 2.5 s to 9.8.

We went through those runs' traces, with each worker's step and the delay of its last marker. Only 4 of the 32 machines stood clear of the rest for half of the lateness in the 3 s before their eviction.
Both machines that we had capped in runs with one replica did. The traces have no round trips, so this is no replay of the rule below.

## The rule

A *suspect* is a machine that has lately had a slow link or processor, [as before](slow-machines.md). A tick is taken to last as long as the longest step of any machine, together with the round trip that is its fault.
`HealthMonitor` works that out with the suspects and without them, when the others share their work. Lateness that no machine's times explain counts as staying.

| the suspects | then |
| --- | --- |
| take twice as long as the rest, while ticks take over two periods, or the run falls behind and three quarters of its recent lateness are theirs | The worst are evicted after two windows, or after one in which their delays add up to 2.5 s. They are rebuilt elsewhere, or else hand over at full speed. |
| caused nine tenths of the lateness of the last half minute, and the run is falling behind | Their slow links are evicted together, and drained by small slices. |
| caused three quarters of it | The worst is evicted. The next waits until that one has left, or for 10 s. |
| are among 32 machines or more | One whose symptom lasts through eight windows with late ticks is evicted too, one at a time. Below 100 machines, or with a partner, it must be among the worst. |
| caused less | They are only named, and get no checkpoints to store. |

A machine whose workers all have partners is evicted only for ticks of over two periods, or for such a lasting symptom. A replica that falls behind is dropped as before, 3 s after a cap in the simulator.

Four more changes go with it.

- **A machine that is only named gets ordinary slices.** Its link's speed was inferred from its messages, which gives far too little, and overload did not raise its slices. So does an evicted one whose steps overrun the tick.
  The trace of [the machine that kept its load](full-size-proofs.md#a-slow-machine-that-kept-its-load) shows such slices, of 2 MB.
- **A sudden long tick begins a window.** The first late tick used to end a window of good ones, and two more windows of two ticks followed: six ticks and 8.9 s at full size.
- **A suspect whose checkpoint is overdue, while most are not, counts as delaying the ticks**, which it holds back for that. Its extra bytes used to excuse it.
- **No tiles are hurried through a slow link during a rebuild.** At full size six slices of about 200 MB were sealed meanwhile, which the heir then had to ship.

## Figures

All are **simulated**, in `eviction_test.cpp`, before and after. There is one seed unless a number is given.

| | before | after |
| --- | --- | --- |
| 30 busy links, of 20 to 120 ms: evicted; worst gap (5 seeds) | 1 or 2; 1.7 to 2.9 s | none; under 1 s |
| hosts take turns at 12 of 40 loaded processors: machines that lost work; lag; worst gap | 19; 6.4 s; 254 ms | 2; 1.3 s; 198 ms |
| a replica loses half its processor | evicted | named; worst gap 106 ms |
| a named machine's work grows twelvefold: its step 20 ticks later | 102 ms | 15 ms |
| a cap makes ticks take over 1 s: until the eviction, at three moments | 4.3 to 7.6 s | under 5 s in 17 of 18 (6 seeds) |
| one link of 12 takes 50 ms, and is too slow for its checkpoints: lag after 300 ticks | 13.5 s | 0.1 s (3 seeds) |
| one link of 12 takes 70 ms: worst gap | 2.3 s | 1.8 s |
| **six links of 30 take 40 to 90 ms**, and the rest none: lag; worst gap | 9.4 s; 1.9 s | **37 s**; 1.9 s |

The last is the price: 14, 37 and 47 s with three seeds. Three of the six are excused as merely busy, so the suspects cause only half of the lateness. Some machines that were evicted
in vain in the real runs caused as much, so we kept the threshold. See `KnownIssue.ManyLinksThatAreEachALittleTooSlowDoNotKeepTheRunBehind`.

## Wrong guesses

- **"The culprit stands clear of all others."** Slow links hide each other. With the six, none was evicted, and the run fell 41 s behind. So the suspects are weighed together.
- **"Always one at a time."** Nothing is gained until the last of them has left, and the lag was 29 s.
- **"Half of the lateness is enough for a hand-over at full speed."** A round trip counts both ways, so it overstates a busy link. The worst of the 30 was still evicted with four seeds of five.
- **"Only ticks of two periods justify that speed."** With ticks of 140 ms, small slices had not emptied the machine after the 15 s that `ACappedLinkIsNamedAndRelieved` allows.
- **"A machine's own times show what it costs."** On 300 one-core machines, one lost 0.44 of its core. The balancer kept its steps short, but it forwarded for others, and was last in 65 of 250 late ticks.
  It was only named, and the run fell 10 s behind. Two more runs fell 2.2 and 1.2 s behind, and one of 7f33610e 3.2 s, with 19 evictions. Hence the row for lasting symptoms.
  In the three runs' traces of steps it picks that machine first, at tick 344, and two to five machines in a run.
  On 50 and 80 machines of 8 cores, two that lost half their cores were only named too, and one was last in 143 of 371 late ticks though it had a partner. So the row begins at 32. Its gain there is not measured.

## Not done

`PathWaits`, `BlockedWorkers` and `Checkpoints` keep their own verdicts. They judge from heartbeats, while no tick is published or nothing is saved, and this rule needs ticks to compare.
Hand-overs at full speed stay too, for runs that roll back or have no heir.

With two hopeless links, one three times as slow as the other, the saving still stops for 45 to 118 s in eight simulated runs of nine. Letting `PathWaits` look beyond its first culprit changed none of the three that we compared, and was taken back.
In the ninth, heartbeats were so late that the coordinators deposed each other 25 times for hearing too few, and nothing was saved in 200 s.

With rebuilding, a capped worker may answer so late that its shard is rebuilt on a suspicion, before any verdict. It is then a spare, and like any spare it is not judged until it has tiles again.
