# Two replicas of every shard

## The problem

The number that matters is the worst wait between ticks, and that includes a machine failing. With one replica, a destroyed machine stopped new
ticks for 13.2 s on 80 machines: the leader had to notice, every worker had to load the saved tick, and the run had to replay. A lost leader cost
about a second, because only the leader published.

A sealed tick is a pure function, so two workers can step the same shard with no agreement between them. The alternatives were estimated, not built:
a checkpoint to a buddy every 2 s would give a gap of 3 to 5 s, and replaying only the lost ranges from the senders' logs 1.1 to 2.5 s. Neither
comes near 200 ms. [A section below](#the-design) describes what was built, and
[runs-with-replicas.md](runs-with-replicas.md#two-replicas) has all the runs.

## The design

This is the manual's text at 06e14771.

With `--replicas 2`, two workers on different machines, and in different zones if there are any, step each shard from the same sealed schedule. They need no agreement, and a
tick goes on with whichever is first.

1. The two replicas of a shard are each other's **partners**. One is on **side** 0 and the other on side 1, and frames normally stay on their side. A receiver takes all of a shard's frames of a tick from
   one replica, the first from which it has them all, and ignores the other's (`frame_receiver.hpp`). A shard with only one replica sends to both sides, and hears from both.
2. A replica tells its partner when it has finished a tick. If the partner has not finished 20 to 60 ms later, the replica **covers**: it sends
   its frames and its report to the other side too. It covers at once if the partner has still not finished what was last covered.
   A replica that still lacks frames asks the other side for them (`partner_watch.hpp`).
   With two hops, both replicas of a forwarder forward, each on its own side, and each hop is covered separately.
3. The leader, and in a paced run every gateway too, puts each tick together from the first report of each shard (`src/protocol/tick_assembler.hpp`).
   The leader records the tick only when the second reports are in and are the same. Until then its frames and reports are kept, and it cannot be saved.
4. A replica that is dead, or 2.5 s behind, is **dropped** by an entry in the log, and becomes an empty spare (`replica_monitor.hpp`). One that is catching up after a stall may be 20 s behind.
   A paced run does not wait for that, unless a worker has no memory left for the frames that it keeps. The replica is then dropped when it is 250 ms behind.
   An unpaced run always waits for the drop. A shard that loses its last replica costs a rollback.
5. A shard with one replica is drained by ordinary moves, and spares join in pairs as new shards. If pairs would not fit in memory or could not keep
   the pace, replicas are dropped on purpose and join as shards of their own (`protection.hpp`).

The cluster restores protection by itself. It moves the ranges of a shard that has lost a replica to the other shards, and spares join in pairs.
If no other shard can take them, the run saves and starts a new generation with the workers paired anew, which costs a gap but replays nothing.

If pairs would fill over 90% of their memory, or keep falling behind, the run gives up as many replicas as it must, and uses those workers as shards of their own.
If it is behind because other programs take its processors, it first waits half a minute for that to pass.
It pairs the workers again when the grid would fill at most 70% of the pairs' time and memory, but not within a minute of their having proved too small.

## How frames cross between the sides

If frames stay on their side, one dead worker stalls its whole side within a tick or two. That alone costs no tick, since the other side goes on. But a
second fault on the other side then stops the run until the leader drops somebody, and the stalled side has seconds to catch up. There were three options.

| | steady cost | a fault on each side |
| --- | --- | --- |
| always send to both replicas | twice the packets and bytes | hidden |
| cross only when the log drops a replica | none | a gap of up to 2.5 s |
| **a replica covers when its partner is late** | one small message a tick | hidden |

Commit ade056a has all three behind switches. They ran in turn on 298 one-core machines, on storm-600m. Those machines were too slow for any design to keep
the pace, with one replica too, so the figures show what each costs. Each is one run.

| | packets out a tick | mean gap to tick 350, ms | worst gap, ms |
| --- | --- | --- | --- |
| always both | 286 | 151 | 413 |
| only after a drop | 148 | 108 | **1,777** |
| covering, with requests as first built | 185 | 117 | 414 |
| covering, with fewer requests (see below) | 160 | 114 | 317 |

We chose covering, because the worst gap comes first. It is the partner that decides, not the receiver: [the relays](stalls.md) taught us that a
receiver cannot tell a lost message from a late sender, and that asking a late sender makes it later. A replica that has finished is by definition not late.

The design had proposed a marker from the other side, to tell a receiver whom to ask. That doubles the packets, which on one-core machines are the main cost.

### Requests

Covering misses one case, which [the spin model](spin-model.md) found in its worst form. A replica tells its partner that it has finished, and dies with its frames still
in its queue. So a replica that lacks frames asks the sender's other replica.

**Our first rule for that repeated the mistake of the old resend requests.** Any worker that had waited for 120 ms asked for all that it lacked. On the 298 machines that
made 299,000 requests in 808 ticks, and each answer doubled a sender's traffic for eight ticks. Now a worker whose partner lacks the frames too asks only while the run
is on schedule, which left 76,000 requests in 450 ticks. It also asks nothing if more than four senders are missing, since the fault is then most likely its own. That last rule has not
run on 300 machines. The price is that two such deaths at once, in a run that is already behind, wait for the drop.

We also turned relays off between two pairs, since the other side is a second path. The outside fault suite then cut both paths, and the run halted for good.
Relays now take over when a path has held a tick up for 2 s.

## Only agreed ticks enter the log

The design proposed to log a tick when it is published, to add a second mark for "may be discarded", and to erase fingerprints after an alarm. We log a tick only
when every replica in the roster has reported it. Then one mark is enough, a tick cannot be saved before it is agreed, and after an alarm there is nothing to erase.
The cost is that the log stands still for up to 2.5 s after a failure, while gateways publish from their own copies of the reports. Senders keep their frames meanwhile. If those
pass a third of a worker's free memory, the worker waits, and the leader drops the laggard after 250 ms instead.

A wrong result spreads to the neighbours with every tick, so the first difference that is seen may be a victim's. Publishing stops at once, but the alarm waits for
the reports of all earlier ticks, and names the earliest.

An unpaced run is sealed from the agreed tick, not the published one. Otherwise the faster side would run away until the slower was dropped. So an unpaced run does
wait for a dead replica to be dropped.

## Reports

Sending every report to the leader and to two gateways would be 10,000 messages a second for each at 1,000 workers. Each side has its own tree of shards instead, and
a report crosses sides exactly when frames do. A dead head of a branch is therefore hidden by its partner, with no timer of its own.

## Restoring protection

Copying a survivor's state to a spare would need a snapshot, a catch-up and a third kind of member. Draining the shard by ordinary moves needs nothing new, and took 9 to 18 s on
storm-600m. It has two costs. The survivors of one zone's failure may all be in one other zone, so they cannot be paired with each other. If the load
needs them, a pair from other zones is drained, and its workers make two pairs with them. Without that rule, the simulator kept one shard unprotected for good beside five idle spares. And a cluster with
a single shard needs a new generation.

## What the simulator and the outside tests found

- With scarce memory, generations went round for ever: pairs overflowed, single shards ran, and pairs were tried again. After two overflows a run now starts unpaired.
- A related loop was older than replicas. A roster that alternately left out and called on leaving workers looked like growth, and reset the count of vain attempts.
- A run that rested in order to be paired anew waited for ever if its only worker could not reach the stores.
- **A saved tick could be lost with one pair's disks.** A pair's machines were kept out of the copyset of their own shard's part, but could be the quorum of another's. Now no copyset has
  both machines of any pair. With three or four machines that leaves copysets of two, and the third copy is fetched after the save. Waiting for all three copies would have been simpler,
  but one slow store or one cut path would then have stopped all saving.
- **That fix put every copyset inside one zone** when there were two, because skipping a partner's store led back to the first zone. A further zone is now preferred.
- A replica that was told to leave just after its partner had died was dropped, and the run rolled back. The partner must now be heard again first.
- A new gateway could answer for an earlier tick than its predecessor had, because gateways now run ahead of the leader. It waits for the horizon of its first log update.

## What the full size found

The first runs of `storm-2b` had 500 cores, which were too few. That showed three defects which smaller runs had not.

- **Every checkpoint during a repair was abandoned**, and the saved tick grew 73 s old. A survivor is its shard's only writer, and it dropped its chunks when it had been drained. The writer now outlives the tick loop.
- **A cluster that was too small took back a capped machine without probing it**, which made gaps of 0.7 to 1.6 s. Now only a slow processor returns for that reason.
- On 40 machines, one shard stayed at twice the median for 130 ticks while a machine with a slow link was in quarantine. A unit test showed that a plan could give such a machine a source's whole excess, and it no longer can.
  We have not shown that this was the cause of that run.

Keeping pairs out of copysets at first put whole copysets into one zone when there were two zones. A review found that before any run did.

**`init` chooses two replicas.** On the same 40 machines they hid every fault and had the better gaps, for 58% of the unpaced rate and 2.2 to 2.4 times the memory. The wait between ticks comes before both.

What we would do next: spread the partners of one zone over all the others, so that its survivors can pair with each other, and drop a replica with a slow link in place of draining its shard through that link.

## Wrong guesses

- After `storm-600m` on 200 cores, where a step took 32 to 35 ms, we expected 500 cores to carry `storm-2b`. They did not. The busiest step takes 1.6 times the mean, and a repair adds to both.
- We expected two replicas to be harder than one on one-core machines. They were easier at first, since half as many shards have half as many neighbours, and harder at the peak, where the step doubles.
