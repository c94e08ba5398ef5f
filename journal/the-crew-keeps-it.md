# The crew keeps what it rebuilds

## The problem

A lost machine stopped `storm-2b` for 3.95 s, of which 1.8 s was the [crew's hand-over](rebuild-crew.md) to the heir, through one link.
The heir also had to be idle, so a paced run kept spares, and a run that had put them to work rolled back.

The crew already holds the shard, in up to 16 parts. The difficulty is that the survivors do not stand at one tick. The lost worker's neighbours
wait for its frames, those further away are up to seven ticks beyond them, and all have stepped by sealed tables that name the lost shard.

## The options

Only the last was built. The others were judged by reading the code.

| option | judgement |
| --- | --- |
| The survivors go back to a version, and a new generation begins from memory | Only a run that is ahead keeps versions, and seven of twelve large runs were behind. Those would have needed the heirs still, or versions at 13 to 34% of each step. A version would also need its inbox. A new generation drops the reserve, the sent logs and the seal limit. |
| The sealed tables are rewritten, so that each part is a shard with a tick loop of its own | The survivors have sent by the old tables, and the forwarders follow from those. A worker would need several ids. |
| One survivor is the heir, with a second tick loop | It needs no spare, but the hand-over stays. |
| An entry takes the lost worker out first, and names its successors at the horizon | The sealed ticks would then depend on a crew that the log cannot replace. A broken link would cost a rollback. |
| **The crew steps the sealed ticks in the lost worker's place, outside the log. The table changes once all stand at the horizon.** | Chosen. It needs no versions, so it is the same for runs that are ahead, behind or unpaced. |

## The design

1. The leader seals no more, so the horizon H is fixed. Tick H is sealed, but nobody can step it.
2. The crew replays as before, and the leader checks the result. It now compares it with the workers' reports, and need not wait for a record.
3. The crew goes on through H-1, in lockstep with the survivors. They feed it from their logs as they step. It sends them what the lost worker would have, and a survivor takes
   each tick whole from one or the other, as it does from two replicas.
4. The leader adds the members' results up to the lost worker's report. That makes a tick whole, so it is published, but not agreed, so it is not recorded.
   A worker that was only slow can therefore still catch up, and a new leader can begin again.
5. When H-1 is published and everybody holds it whole, one entry records those ticks and gives H a new table: a `Cutover` with `lost`. Nobody needs the old table's frames
   by then. Each member loads its part into its own shard, from its own memory.

**Each lost shard is stepped by itself.** A message does not name its sender. A survivor may have the frames of one lost shard and lack another's,
so the crew must be able to send them apart.

**The lost worker's other duties.** Its children in the tree report to the leader, which sends them the schedule. What it was to forward goes straight to the receivers.
A forwarder that goes on without its subframes, or a member of its group that stops waiting for its marker, has done the one thing that the lost worker cannot follow.
Their heartbeats say so, and any leader then counts it as lost.
At first the crew went on as soon as it could. A tester then saw stalls of 1 s cost a forwarder its place, and the run its whole reserve of 4.5 s.
For a mere suspect, the crew now waits until 0.2 s of the reserve is left.

**An epoch can have no ticks.** If H was the first tick of an epoch already, that epoch has only addressed the messages of H-1.

**Why the entry waits for H-1 to be published.** Only the crew has the lost shard's results, and a later leader could not get them again. They could go into the entry, which would
let the workers get ahead again at once. But the log would then hold ticks that are not due, and a wrong suspicion could less often be taken back.

## Figures

    bench/rollback.py scenarios/storm-120m.toml --workers 8 --threads 3 --paced-from 600 --kill-from 720 --moment before-save --recovery rebuild --time-inputs --fault FAULT

Three turns each, on a quiet machine of 32 AMD EPYC cores. Every tick was right, and none was published twice.

| | with an heir (a34c1554) | the crew keeps it (c8343fbc) |
| --- | --- | --- |
| killed: gap, ms. The target is 200 | 170, 240, 110 | 150, 160, 110 |
| frozen. The target is 300 | 260, 260, 640 | 150, 130, 140 |
| the age of the tick that was called saved, ticks | 82 | 60 to 63 |
| ticks replayed | 37 to 38 | 16 to 19 |
| loading, ms | 98 to 111, once 502 | 79 to 138 |
| the replay | 307 to 364 | 146 to 193 |
| the hand-over; the sealed ticks | 124 to 151 | 24 to 130 |
| input delay before the fault; at it | 900; 910 to 1,392 | 900; 900 |
| workers that stepped | 7 | 8 |

**The two columns are not equally hard.** The later build also saves differently. Its saves took 3.5 and 1.6 s in turn, so the script misjudged the moment before one, and left half as much to replay.
Another 170 ms of replay would by arithmetic still be hidden for a kill, and only just for a freeze. That was not run.
So this shows that the targets can be met, and not what the crew gains by itself. On one machine the hand-over crossed only loopback, and the gain can be no more than about 0.1 s.
Nothing was timed on separate machines, where it took 0.8 to 2 s.

The heir's gaps were 0.8 and 1.1 s before workers computed ahead.

## False alarms fed themselves

On 300 real one-core machines, two rebuilds began for workers that were only late, each to replay 212 ticks. About 45 more began in the next 8 s, and were called off within 100 ms.
The median machine went from 700 to 3,200 packets a second, one member was sent 849 MB in nine loads, and the leader was deposed.
A wrong suspicion had been taken to be free, since it logs nothing. But it costs most where workers are late for lack of processors.

Each rebuild that is called off because its worker is back now doubles the time for which the next must have been suspected, from 0.15 to 2.4 s. Every 20 s without one halves it again.
So a burst has five at most. A worker that is known to be dead waits for nothing. The price is that a frozen machine is replaced later in a cluster that stalls often.
This has been tried only in the simulator.

## What it costs

- The reserve is empty after every rebuild, and must be earned again.
- Queries for the lost shard wait until H-1 is published, which is 0.7 s at least in a run that is ahead.
- The table gains up to 96 ranges, and the members are up to a sixteenth of a shard fuller, until the balancer has merged them.
- The next save can come before a replaced worker's slow link is named. In four simulated runs that took up to 1.7 s more, and the worker gets no tiles meanwhile.
- A rollback still gives up the reserve.

## What was checked

`tests/spec/rebuild.pml` has a survivor that is ahead, a forwarder, takeovers, and a suspect that comes back. It finds each of eight planted mistakes.
Two of those passed at first: its suspect could always still crash, so no run ever ended with a live one stuck. The suspect now chooses at the start.

`rebuild_test.cpp` kills a member, a neighbour or the leader, pauses the run or orders a save at every step of a rebuild. None costs a rollback.
About 4,000 simulated runs with `--rebuilds` had no wrong tick. The simulator's checkers catch the five planted bugs that concern the crew.
One scenario found that a verified attempt was given up for any suspect, since no helper had yet answered the order with the rest tick.
