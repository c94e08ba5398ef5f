# When etcd goes back

## The problem

A member of etcd that restarts from an old disk can make the cluster forget writes that it acknowledged
([etcd-membership.md](etcd-membership.md)). So the stores *witness* the log: each syncs the last position that it has heard
of, and a leader halts if anybody shows it a position that its log lacks. That left the last quarter of a second. If etcd
lost only that, and every process that had seen it died, the run went on from the short log.

The simulator found this, and we first answered by narrowing the fault. With the fault as wide as it was, and etcd going
back in every seed, 10 of 2,000 failed:

| seeds | failure | why |
| --- | --- | --- |
| 4 | A query was answered from a tick older than one already seen. | In the one that we traced, the lost entries had sealed ticks that were published, so queries did not wait for their replay. |
| 1 | A tick was published with two tallies. | Tick 61 was sealed by a lost entry, and published. The next leader bound a new input to it. |
| 4 | An acknowledged input was "not in the log". | The checker's mistake, in the three that we traced. The run halted, lost power, rightly went on, and was judged by the log from before. |
| 1 | No halt. | The simulation of a finished run ended before any coordinator led. |

We had guessed that the differing tick came from a lost input. It came from a new one, so witnessing inputs alone would not
have mended it.

## Options

| option | cost | |
| --- | --- | --- |
| Tell workers of an entry only once it is witnessed | The stores' fsyncs on the path of every seal, of which an unpaced run has about 80 ms in hand. They share their disks with checkpoints. | not built |
| Witness more often | Narrows the gap, and never closes it. | what we had |
| Witness a promise about the future, and hold back only what cannot be promised | After a crash, queries wait for up to 4 s more of ticks. | chosen |

## What we do

The run relies only on what a majority of the stores has witnessed (`src/protocol/coordinator/log_loss_guard.cpp`). The leader
writes that to the log, as `Witnessed`, so gateways and the next leader learn it with no message of their own.

| a lost entry might have | so |
| --- | --- |
| sealed ticks that were published | The log has a **ceiling**, 2 to 4 s of ticks beyond the horizon, and the horizon never passes the witnessed one. A new leader takes all ticks below the ceiling for published: it binds no input to them, does not pause before them, and replays them before answering after a rollback. |
| bound an input | The horizon does not pass it, a worker's model does not get it, and clients do not see it, until it is witnessed. |
| saved a tick, and had the one before pruned | A tick is called saved, and the one before is released or pushed out, only once the manifest is witnessed. |
| paused the run | The pause is acknowledged once it is witnessed. |
| begun a generation | A restart clears the ceiling, so no tick runs in a generation that is not witnessed. |
| issued epochs | A new leader seals nothing until a worker has answered it, and its first rollback skips an epoch for each doubtful tick. |
| reached a worker that is still alive | Workers now check the hash chain, as gateways did. |
| ordered a checkpoint, or listed an archive | Nothing. A chunk's file is named by its hash too, and no archive is ever pruned. |

At rest the ceiling comes down to the horizon. So a paused, stopped or finished run writes no entries, and answers as soon as
it has loaded. The ceiling also comes down when ticks slow, or an unpaced run whose first ticks were quick would owe its
whole length as replay.

What waits for a store's fsync: a generation's first tick, while the workers load; the first after a pause; and an input's
tick, which is half a second away in a paced run, but only about 80 ms in an unpaced one.

The wider fault found one more bug, in 2 of 4,000 seeds. etcd forgot *terms* but no entries, and the workers and gateways
that survived ignored the next leader for ever. A leader that hears of a higher term now claims again, above it. One seed
in 20,000 found another: etcd went back to an empty log, which lists no store to wait for, and the leader began the run
anew. It now hears two stores first, whatever its log says.

To see that fsyncs are off the tick's path, we gave 100 calm seeds, paced and unpaced and without inputs, disks that take
500 ms over every request. No paced tick was late, and a probe in the leader never found a running generation held at its
ceiling. The unpaced runs still took 26% longer in the mean, mostly outside the ten that we looked at; we do not know why.

## Stores that are gone for good

- **Half of the stores are gone.** A new leader needed a majority, to meet a witness of each entry. But half meets every
  majority too. It now starts with half, if that is three or more and the rest have been silent for 20 s, copies their chunks
  and retires them. A store with an empty disk counts only once nobody is left to wait for.
- **More than half are gone, or two of four.** A new leader cannot check its log, and halts. The ceiling has a price here: a
  leader that stays used to go on with any two stores, and now halts until the missing ones are retired, which takes three.
- **A lost store may have a chunk's last copy.** We tried going back to an older checkpoint after 20 s. In 19 of 1,957 seeds
  that gave up a saved tick whose store was only away. Nothing tells the two cases apart, and a saved tick must not be lost,
  so the run waits and says why.

For both halts the operator starts an empty store under the lost one's id. The simulator's faults no longer avoid these
cases. It does what the operator would, but only in these cases, and only if the status gives a reason.
A new leader has since had to hear more stores than this if they have restarted ([why](bugs/bug-old-witnesses.md)).
What can still go unnoticed is in [guarantees.md](../docs/guarantees.md).
