# Starting a new generation

## Where a rollback's time goes

**The problem.** A worker that was killed at the peak of `valleys-120m` stopped new ticks for 3.6 s, and we want 2 s. The logs of a run on 24 workers gave these parts.

| part | time | why |
| --- | --- | --- |
| noticing the death | 0.03 s | The supervisor starts a successor, whose first heartbeat proves that its predecessor is dead. A destroyed machine takes 2.5 s of silence. |
| waiting for the workers, and cutting the table | 0.13 to 0.27 s | The leader waited 100 ms after any arrival, and for each worker's next periodic heartbeat. |
| loading 1 GB | 0.45 to 0.5 s | The disk. Reading as many files with no runtime took 0.46 to 0.48 s, and 0.13 to 0.25 s from the page cache. |
| the replay | 40 to 90 ticks, of 20 to 45 ms each, depending on the machine | The saved tick is as old as the time that its save took, plus up to one interval. A save took 3.9 s because it was spread over that time. |
| a checkpoint in the middle of the replay | 0.35 s in one trace | One was ordered 2.5 s after every restart. |

So the number of ticks to replay matters most. A replayed tick takes about 1 ms more than its busiest worker's step, which leaves nothing to gain in sealing or publishing.

**What we changed.**

- [The copies that make a quorum leave first](bulk-bytes.md#when-uploads-may-go), so a save takes 2.0 s at the peak instead of 3.9 s. We have not measured this on separate machines.
- No periodic checkpoint begins during the first attempt at a replay. If that attempt loses a worker too, the next one saves on its way, so faults that recur cannot keep the run from saving.
  The count of failed attempts is in the log already, so this needs no new state and outlives a leader.
- The leader asks for heartbeats when a generation ends, and does not wait for further arrivals once each dead worker has a successor. This saves up to 0.25 s where heartbeats are out of phase.
  Under `up` they are nearly in phase, and the benchmark shows no gain from it.
- A load order names the stores that the leader does not hear. A destroyed machine takes its store with it, and every worker that chose that store for a chunk waited a second for it.
- A worker keeps its imported pages. After a rollback all workers used to fetch the whole burning landscape again from the coordinators.

The last two do not show on one machine with `hotspot`. They have tests, but no figures.

**The result** is in [runs-with-replicas.md](runs-with-replicas.md#a-rollback-with-one-replica). With 4 workers of 6 threads, the median gap just before a save fell from 3.77 to 2.89 s, and midway
between two saves from 2.94 to 2.09 s. Nearly all of that is due to the quicker save. **The target is missed.** On that machine the 50 ticks of one interval take 1.7 to 2.4 s
to step, so no rollback of the whole grid can meet it at the worst moment. Another machine of the same size stepped them in 1.0 s.

| option that we did not take | gain | judgement |
| --- | --- | --- |
| take a closed connection for a death | 0.03 s | Connections also break between living processes, and that must cause no rollback. |
| a worker keeps the chunks of its last checkpoint until the next snapshot | about 0.35 s, estimated | It gains nothing while a save is under way, which includes the worst moment and nearly all moments at full size. That memory is also what lets a fire grow suddenly without touching new pages. |
| it keeps them until the next save is complete | the same, at all moments | That is a third copy of the state, and workers should stay within 2.5 times the state. |
| stores read with `O_DIRECT` | none | It took 0.5 to 0.64 s. |
| dial a successor at once, rather than up to 100 ms after the last refusal | up to 0.07 s | It is too little for a new rule in the links. |
| skip the digests of replayed ticks | not measured | They are what proves that a replay equals its original. |
| upload a whole checkpoint at once | none: 2.84 s just before a save, and 2.46 s midway | The three copies take this disk 2 to 2.8 s, and the burst would delay frames on real machines. |
| replay only the lost ranges, from the senders' logs, on all workers | most of the replay | This is the only way that we see to well under 2 s. It needs the most new protocol, and two replicas already serve those who cannot wait. |

**Wrong guesses.** We expected the first touch of memory to slow the load, but survivors reuse the pages of the tiles that they drop. We also expected the lookahead to be replayed before
new ticks count. The stream sends a tick as soon as it is higher than any that it has sent, and only queries wait for the old horizon.

**A start from cold, checked on real processes.** Five nodes ran `valleys-8m` paced, all were killed, and four were started again. The first replayed tick came after 2.7 s, which is the time that it takes
to know that the fifth worker is dead, and 164 ticks were then replayed in 0.6 s. When all workers return, as under `up`, the first tick comes after 0.6 to 1.2 s with 400 MB to load.

## A replay is never paced

**The problem.** Only the processes remember when ticks are due. After all of them had crashed, the new leader began a new
schedule at the saved tick, so the replay ran at the pace of new ticks. A replay must reach the old ceiling before any query is
answered, and an unpaced run sets its ceiling many thousands of ticks ahead. Three seconds of unpaced running, a crash, and a resume at
100 ms a tick left a replay of about 27,000 ticks, which is 45 minutes.

| option | judgement |
| --- | --- |
| have no schedule until the replay has ended | Workers would have to know where the replay ends, or they would run up to half a second ahead of the new schedule and then wait. Uploads and resend requests would need a third mode. |
| keep the schedule in the log | It would need a clock that all processes share across restarts. |
| **begin the schedule with the last replayed tick, and make all earlier ticks due with it** | Chosen. To a worker this is a run that is catching up, which is what a replay after the death of one worker already was. |

The leader also brings the schedule forward whenever a replayed tick would otherwise wait for it, as after a `resume` in the middle of
a replay. The run can thereby get a few seconds ahead of its first schedule.

The schedule was not the only brake. A paced run is sealed about six ticks ahead, and the leader writes at most 100 entries a second, so
no replay could exceed about 600 ticks a second. A replay is now sealed as far ahead as an unpaced run, but never further into the new
ticks than a paced one.

In the case above, the run now passes the replay 7 to 8 s after `up` (two runs). The time that the replay took counts as a delay,
and the run catches up with it.

## A start from cold waits only for workers that it could use

A start from cold waited until 10 s had passed without a new worker whenever any of the expected workers was missing. It now goes on
as soon as the old workers are known to be dead, if those present have at most half of their memory filled by the saved tick and are
as many as its cost is worth. Latecomers join by ordinary moves.

Going on as soon as the grid merely fits would be simpler. But machines come up at different times after a power cut, and the first
few would then load the whole grid and have to ship most of it again while the ticks run. A first start, a run with `--use-all-workers` and a run
without balancing still wait, because there every worker counts or the cost is not known yet.

## The chosen workers must hold the grid

**The problem.** Recovery checked that the saved tick fitted all the workers, and then chose the spares by their ids. With eight
workers of 64 MiB and a ninth of 8 GiB, the eight were made to load 630 MB. The sum that said whether the grid fits was written out four
times, with two copies of its margin, and none of them was applied to the workers that were actually used.

**The choice.** `MemoryFit` (`src/partition/memory_fit.hpp`) is now the only such sum. Recovery asks it about the chosen workers. If they
would be over half full, it keeps no spare, which is also the line at which the sealer calls in every spare. Choosing the largest
workers first was the other option, but it would give up the even spread over machines, and the sealer would call in the rest at once
anyway. In the case above, the small workers now peak at 42 MiB.

We suspected that the cut itself could overfill a small worker when capacities differ. A property test with capacities that differ by up to 64
times found no such cut in 3,000 cases, so the cut is unchanged.

## Every death before a new tick is counted

The limit on repeated rollbacks counted only deaths at the first unpublished tick, on the grounds that any other death has another cause.
That is true, but the other cause can repeat too: a worker that is killed for its memory while it loads is killed again in each
generation. Now every generation that loses a worker before it has published a new tick counts. The exception is a worker that
had loaded and replayed everything in a paused or finished run, where no new tick could ever reset the count.

The price is that five unrelated deaths in a row during recovery halt the run for 30 s, or until `resume`.
