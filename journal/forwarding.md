# Small frames take two hops

## The problem

An ember flies 5,000 cells, and a one-core worker's region is about 1,400 cells wide, so a worker has 80 to 100 neighbours. While the fire is small, it has
most of the cluster. Each neighbour costs a packet and an acknowledgement in each direction in every tick, [about 120 µs](fewer-packets.md) in the kernel and
the tunnel alone. On 298 slow one-core machines, that was more than the step, and `storm-600m` fell 12 s behind in 450 ticks. On 1,000 machines the first
ticks of `storm-2b` would have several hundred neighbours for each worker.

## Options

| | packets out for 100 neighbours, of 1,000 shards | bytes | judgement |
| --- | --- | --- | --- |
| a frame to each neighbour | 100 | once | It grows with the neighbours. |
| one connection for both directions, so that frames carry acknowledgements | 100, and half the acknowledgements | once | It saves a quarter. Not built. |
| rows and then columns of a grid of all shards, as in Charm++'s TRAM | 62 | twice | The links never change, but it ignores locality, and every tick becomes a global barrier. Not built. |
| the same in three dimensions | 27 | nearly three times | There are three waits in each tick. Not built. |
| **groups of nearby shards** | about 25 | twice, for small frames | It keeps locality, and needs no state. |

## What we built

[architecture.md](../docs/internals/architecture.md#one-message) describes it. These choices kept it small.

- **Groups come from the table alone.** Shards are ordered by their middle rows along the curve, and cut into twelves. The leader knows each shard's centre,
  which would give tighter groups, but those would have had to travel in every epoch.
- **Subframes travel inside markers.** Resending after a broken link, relays, covering for a partner and requests to the other side all work on markers
  already, so none of them knows of subframes. The one addition is that a replica tells its partner of both hops, since it may fail between them.
- **The way is a function of the tick.** The two replicas of a shard batch their messages differently. If one sent a receiver's messages directly and the other
  in a subframe, neither could stand in for the other. So the limit of 16 KiB counts items without their batches' headers.
- **Whether to forward is judged from five shards' neighbours**, which every worker finds for itself. It may change with every epoch, at no cost.

## The design

This is the manual's text at 06e14771.

Where a typical shard has more than 40 neighbours, its packets cost more than its step, so small frames take two hops on their way (`src/partition/forwarding.hpp`).
Up to twelve shards that lie close together form a **group**. With over 100 machines, the groups are those of
[the seats](router.md#the-design) instead, so that both hops follow links. Every worker derives the groups from the tables.

1. A sender picks one member of each other group as its **forwarder** there, and is one of that member's **feeders**. Different senders pick different members, so all members share the forwarding.
2. All that the sender has for another member of that group becomes one **subframe**, even if that is nothing. The subframes travel inside its marker for the forwarder (`FrameSender::finish`).
   If it has tiles for a member, or more than 16 KiB of messages (128 KiB with over 100 machines), it sends that member ordinary frames and a marker instead. The forwarder's own messages go directly too.
3. When a forwarder has stepped and has the markers of all its feeders, it sends each other member of its group one marker, with that member's
   subframes (`FrameSender::forward`). Messages within a group go directly, and this is their marker.
4. The receiver treats each subframe as its original sender's marker (`FrameReceiver::unpack`). It waits for its feeders and its whole group, as well as for its neighbours.

## What we measured

140 one-core machines, `storm-600m` to tick 300, paced, with TLS and checkpoints. A worker had 50 neighbours, which is just above the threshold. The two ran in turn, twice.

| | packets out a tick | MiB out a tick | busy cores of a machine | mean step and the busiest, ms | gap p99, ms | gaps over 200 ms |
| --- | --- | --- | --- | --- | --- | --- |
| direct | 147, 147 | 0.65, 0.72 | 0.41, 0.41 | 13.6 and 50, 13.7 and 51 | 196, 158 | 2, 0 |
| forwarded | 90, 89 | 0.80, 0.81 | 0.37, 0.37 | 12.0 and 47, 12.0 and 42 | 193, 177 | 1, 1 |

At this size it saves a tenth of the processor time, and the gaps are the same. So the threshold is about right.

On 300 machines a worker had 90 neighbours, and forwarding decided whether the run kept its schedule. These are single runs to tick 450, with one replica.

| | packets out a tick | mean step and the busiest, ms | relayed frames | gap p99, ms | lag at the end, s |
| --- | --- | --- | --- | --- | --- |
| direct | 224 | 15.1 and 71 | 46,303 | 278 | 15.4 |
| forwarded | 107 | 10.9 and 45 | 13,925 | 146 | 0.05 |

With two replicas a worker has only 48 neighbours, and the lag fell from 7.5 to 4.8 s. [earlier-runs.md](earlier-runs.md#300-one-core-machines) has the other runs.
Commit 1e9a40f has switches for the threshold, the size of groups and the wait before covering. We measured only groups of twelve.

**Two replicas on 300 machines stay behind, and we found no cheap remedy.** A tick follows the side that is ahead, so it waits for the slowest of 150 steps, which is three times the median.
We hoped that covering sooner would make it wait only for the faster replica of each shard. With checkpoints every 60 s, the lag at tick 450 was 3.8 s when a replica waited 20 ms before covering,
4.3 s when it did not wait, and 5.4 s with 8 ms and no requests. With the usual 60 ms it was about 4.5 s. The further packets seem to cost what the earlier frames gain.

**Some slow ticks are not ours.** On the 140 machines, most gaps over 150 ms came at the same phase of a two-second cycle of the wall clock, in every run, and several workers then took 100 ms or more at once.

## Machines of many cores

In `ridges-2b` on 50 machines of 8 cores, a worker has 34 to 41 neighbours, so many epochs crossed the threshold. The second hop then took 16 ms of a tick's critical path on average, and exposed each frame to
one more machine whose host might have taken its cores. It saved little, since the mean neighbour gets 150 KB, which goes directly anyway.

The threshold is now 20 neighbours for each thread of the roster's smallest worker, and at least 40. All workers must agree on it, and a dropped replica leaves the rosters of ticks that are sealed already.
So it rises only in a run that rebuilds, which has one replica. It does not rise over 100 workers, where the hops also follow the router's links. Twenty leaves machines of one and two cores
as they were; it was not tuned. A flag in each epoch would serve every run, but would change the stored log.

## Testing it in a small cluster

Forwarding begins at 40 neighbours and aggregators at 128 processes, so no fault trial on real processes reached either.
`--as-large` lowers both thresholds, and makes groups of two. We chose one switch over an option for each threshold, since nobody
should tune them, and since whatever else only a large cluster does can then join the same trials.

## What is left

- Subframes for the current tick and the next count against no memory limit. A feeder can bring 176 KiB, which would be 14 MiB if 1,000 shards were all neighbours.
- A feeder can be two ticks ahead of its forwarder. On a worker that is nearly full, its subframes can then cause a needless overflow.

## What failed

**The first version had eight late gaps in 260 ticks, where direct frames had none.** A stalled path was no longer hidden. A relay had to be a neighbour of both ends,
and two members of a group may have no neighbour in common. Where there was one, it no longer sent to the target itself, so it could not notice that the
target had stopped, and the simulator showed a frozen machine getting 160 needless copies. Relays are now members of the target's group, which fixed both.

## Copies for a frozen forwarder

A relay drops a copy if its own link to the target is stalled. With forwarding it may have sent the target nothing lately, so its link looks clear. In the simulator one sender
tried eight relays in a second, and a frozen machine got 15 needless frames. A sender now tries three, and more only once the path counts as cut: 5 frames.
The price is that a stall which takes in all three relays is not hidden for its first 2 s. That has not been measured on real machines. [The router](router.md) probes instead.

Those 5 were luck. A relay whose link to the target was idle let every sender's copies through for 20 ms, and two of six seeds gave 13 and 29 frames. A relay now passes on the first sender's copies, and holds
the others' for 25 ms, by when the link shows a stall. Seven of eight seeds then gave under 4, and one gave 6. That was not enough: one sender's two ticks came through three relays. So only the first copy passes at once, and the hold is 40 ms.
The price is up to 40 ms if a stalled path has several frames to copy. Nor does a worker get copies while a crew steps in its place, which had brought a thawed one 24 to 91.
The last needless ones came through relays outside its group, which a sender now uses only if it knows no member.

## Cut paths

Paths that stayed cut made a cluster that forwards crawl, in part for that limit of three. [It has an entry of its own](bugs/bug-cut-paths-crawl.md).
