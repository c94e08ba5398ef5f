# The control plane on a thousand machines

## The problem

On the target VMs, sending or receiving one small TLS message costs a thread 0.1 to 0.2 ms. Every worker and every store sent four
heartbeats a second to every coordinator, profiles went straight to the leader, and the leader answered each store's heartbeat with a
position to witness. At 1,000 machines that is 19,000 messages a second, or two to four times what the leader's thread can do.

`simulate --workers 100 400 1000` counts them, with a worker and a store on each machine. Each cell has the messages a second, in and out
together, and then the links that were used in ten seconds.

| machines | leader, before | after | standby, before | after | gateway, before | after | etcd's requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 2,573; 338 | 570; 58 | 807; 202 | 50; 16 | 384; 37 | 243; 23 | 44 |
| 400 | 8,082; 1,249 | 809; 102 | 3,200; 802 | 157; 52 | 494; 48 | 284; 27 | 44 |
| 1,000 | 18,658; 3,052 | 1,104; 178 | 7,985; 2,002 | 381; 128 | 524; 51 | 283; 27 | 44 |
| 1,000, two replicas | 19,794; 3,096 | 2,026; 226 | 7,985; 2,002 | 380; 128 | 971; 95 | 531; 51 | 61 |

The leader's cost still grows in a straight line, but by half a message a second for each machine in place of 18. Its bytes have not
changed: about 2.8 MB a second in and 1.7 out at 1,000. With two replicas, half of its messages are schedule updates, because it writes two
entries in each tick: one seals, and one records the tick once both replicas agree.

## Aggregators

With more than 128 workers and stores, the leader asks some of the stores to be aggregators, each for 32 processes. Any store does this
for whoever sends to it, and it needs no state that matters.

- A process sends its heartbeats, profiles and stored parts to its aggregator (`src/protocol/uplink.hpp`).
- The aggregator sends each coordinator a batch four times a second, or 20 ms after anything urgent (`store/aggregator.hpp`). It says how long
  it held each message, and the failure detector counts from then, so a death is noticed as soon as before.
- A coordinator's replies go back by the way that the last heartbeat came (`coordinator/downlink.hpp`). Seals and reports still use the tree.
- Each coordinator answers every second batch, and the aggregator tells its processes which coordinators have answered. A process sends
  directly to any coordinator that has not been named for a second. The leader then offers it another aggregator.

So an aggregator that is dead, frozen or cut off makes its processes silent for at most 1.75 s, where death takes 2.5. `timing.hpp`
asserts that. It costs a busy aggregator about 370 messages a second.

| option | why not |
| --- | --- |
| Fewer heartbeats | One a second would still be 2,000 messages, and two lost ones would be a death. |
| Up the tree of shards | Stores and spares are not in it, it changes with the roster, and its heads are the busiest workers already. |
| Two aggregators for each process, with no confirmations | It takes as many messages, and losing a zone could take both. |
| The leader recalls a silent process from its aggregator | A coordinator that has just started knows nobody to recall. |

A coordinator that stalls for a second is bypassed by the whole cluster at once. At the full rate it might never catch up, so a process that has
an aggregator sends only every second heartbeat directly; [every third was too few](bugs/bug-bypass-looks-like-silence.md). A coordinator that starts in a running cluster does meet 2,000 handshakes, as it did before.

A message through an aggregator can be lost with no broken link to show it. Only `PartStored` relied on that, so heartbeats now say that a
part is stored, and the leader asks for one that it lacks.

## All the stores still witness

The plan was a few witnesses, named in the log. We kept a majority of all the stores instead. Through the aggregators a call for witnesses
costs one message for each group. The rule, its spin model and its planted bugs stay as they were, and no loss of three particular
machines can halt the run. A store is now called only for entries on which something relies, or once it is 2 s behind, so it syncs about once
a second in place of four times.

## Smaller changes

- **The tree's fan-out is 24, not 48.** The top of the tree was then most of the leader's messages, and all of a gateway's. Above 600 shards the
  tree has a third level, and no head has more than 24 children.
- **A new leader dials nobody.** It brings the top of the tree up to date directly, and those workers keep their links to every coordinator warm.
  The rest hear of it through their aggregators.
- **A standby must hear 48 more processes than the leader** to replace it in a cluster that has aggregators, since one stalled link can hide 33 for a
  second. In a smaller cluster one is enough, as that is cheaper than the rollback that would follow.
- **A survey waits 200 ms for laggards**, once it has three quarters of the shards. A laggard is taken to hold what its ranges held in the last sample
  (`surveys.hpp`). A slow store never held up a checkpoint, since two of three suffice. With one replica, a worker's own part cannot be done without.
- **The leader no longer sorts all the stores several times for each entry**, nor compares each with every other.
- **Each lost store has its own new home.** They all used to go to the first store in the log.
- **Workers of a large cluster ask the leader for landscape pages last**, and `node` processes spread their polls over the gateways.

## A thousand machines on one

`bench/many_machines.py` ran a real `node`, worker and store for each machine, on one busy host of 32 cores, without TLS and with a tick every second. Each run started, moved ranges,
saved, lost the leader's machine (in the runs marked *, only its process) and lost a shard, and every tick had the right totals. A worker had 80 to 170 neighbours, so frames were forwarded.
Each cell has the messages a second, the open sockets, and the event loop's processor time in milliseconds a second, once the links from start-up had closed.

| machines | leader | standby | gateway | median worker | etcd's requests a second; a member's sockets |
| --- | --- | --- | --- | --- | --- |
| 100 | 141; 65; 27 | 52; 63; 12 | 36; 90; 5 | 107; 210; 4 | 39; 22 |
| 300 | 241; 95; 52 | 121; 95; 21 | 40; 198; 11 | 144; 610; 7 | 39; 21 |
| 1,000 * | 591; 446; 168 | 366; 283; 53 | 40; 526; 25 | 214; 2,012; 13 | 39; 23 |
| 1,000, two replicas | 786; 337; 171 | 368; 296; 58 | 101; 550; 30 | 230; 2,011; 13 | 40; 21 |
| 250, with four workers each | 388; 153; 102 | 233; 137; 38 | 39; 168; 12 | 160; 904; 9 | 39; 22 |

At 1,000 machines the first tick came 1.2 s after the last `node` was launched. From the loss of a shard to the next new tick took 4.6 to 5.2 s, against 3.6 s at 100.
The first table of this page has the messages at ten ticks a second. A gateway's sockets are mostly the polls of `node`. Each coordinator has 4,000 sockets for the first minute.

Profiles of these runs found four costs that grew with the cluster for no reason.

| cost | now |
| --- | --- |
| The leader reviews the cluster up to 100 times a second, and looked up each worker and store in trees several times in each review. That took 100 ms a second at 300 machines. | The heartbeats are contiguous and have a hash index. It takes 52, though the host's load differed between the runs. |
| The leader encoded a schedule update anew for each spare or late worker. One with a checkpoint's order is about 40 KB at 1,000 machines. | Each is encoded once. |
| Every `node` fetched the list of all workers at each change of state, and twice a second while it drained. | The brief status has the counts that it needs. |
| The link warmer searched for neighbours and for two forwarding groups in each epoch, and listed all machines four times a second. | With one worker on each machine it searches only when the roster changes. |

On the balancer's tables for `storm-2b` at 1,000 workers, which have about 4,200 rows, a new table now costs a worker 0.7 ms: 0.03 to apply and copy it, 0.12 for its neighbours and
0.55 for its forwarding group. The warmer's searches had added about 1.2 ms. The gateway's thread had nothing worth removing.

**A wrong guess.** In the first runs at 1,000 the coordinators deposed each other every few seconds, and we looked for a long turn of the leader. Its longest takes 28 ms, when a manifest
is committed. The host had left it unscheduled for 250 ms at a time. The script now gives the coordinators' machines cores and sessions of their own, and neither later run at 1,000 had a needless takeover.
Those starved runs did show that a standby which hears more processes keeps taking over while the whole cluster is short of processor time.

### A worker's connections

| | connections | memory with TLS, as budgeted |
| --- | --- | --- |
| 100 machines | 210 | 8 MiB |
| 1,000 machines | 2,012 | 75 MiB |
| 250 machines with four workers each | 904 | 34 MiB, and 134 for the machine |
| 1,000 machines with four workers each (computed from the two rows above) | about 2,400 | 89 MiB, and 356 for the machine |

## Who may use a link, and who gets load

This is the manual's text at 06e14771.

These are all the mechanisms that react to delay or to load.

| mechanism | reacts to | does | costs at worst |
| --- | --- | --- | --- |
| router (`routing/router.hpp`), over 100 machines | a link that is missing or stalls | sends through a hub | those bytes travel twice, and copies add an eighth |
| relay (`relay_sender.hpp`), up to 100 machines | a peer's kernel leaves bytes unacknowledged for 40 ms | the sender sends a copy of its frames, or of its report and profile, through a neighbour, 60 ms after its step or just before the next tick is due. The neighbour drops it unless its own link is clear and it has the memory | an eighth more bytes on the tick lane, and 256 KB a second |
| warm links (`link_warmer.hpp`), up to 100 machines | a new machine, or a sealed epoch with new neighbours | dials the link beforehand, one every 6 ms | two connections to every machine, each of about 34 KB with TLS, which the memory budget counts |
| forwarding (`forwarding.hpp`) | a table in which a typical shard has over 40 neighbours | sends small frames by way of one member of each group | those bytes travel twice, and a tick waits for two hops |
| second way down the tree (`worker.cpp`) | nothing | each top branch passes schedule updates on to one other | 24 small messages for each entry |
| upload window (`bulk_window.hpp`) | round trips 6 ms above their shortest | sends fewer checkpoint bytes at once | a slow checkpoint |
| upload timing (`TickLoop::may_upload`) | the phase of the tick, and the checkpoint's age | uploads between ticks, and at any time once the checkpoint is overdue | a saved tick that is 7.5 s older |
| overdue upload (`checkpoint_writer.hpp`) | for how long a part has been overdue on links that the ticks crowd, or while the run waits for it | lets the window put up with a queue that doubles each second, and has late ticks leave the link to the upload | ticks that are 2 s longer until it is stored |
| link budgets (`link_budgets.hpp`) | how long shipments took | sizes slices to a quarter of a tick, or more for an overloaded worker | a tick that is longer by the overload |
| link time (`link_budgets.hpp`) | the median round trip is longer than the median step | adds the difference to the tiles' costs, in proportion to their bytes, but no more than the traffic would take at 16 Mbit/s | more workers in use than the steps need |
| balancer (`src/partition`) | measured and forecast load, and workers' speeds | moves ranges, and keeps each worker's ranges together | about three times the peak state in moves |
| spares (`spares.hpp`) | the work in a tick, and memory | uses only as many workers as help | idle workers |
| quarantine, first step (`quarantine.hpp`) | a slow link, disk or processor for 3 s | sends checkpoints and repairs to other stores | nothing |
| quarantine, second step | that machine delays ticks | drains it by ordinary slices, and takes it back after a probe | its tiles move twice, and a tenth of the machines are idle |
| urgent draining | its link alone makes most ticks late | fills that link for 0.8 s in each tick, or eight times as long as its messages take | gaps of 2 to 5 s until it is empty |
| late saving (`path_waits.hpp`) | the saving is 15 s late, and has waited for a few machines only | evicts them, fills their links for 8 s or more in each tick, and drops them at 36 s, or later if a rollback would cost more | a rollback |

## What is left

- The standbys still serve every page. A large landscape on 1,000 machines needs more coordinators, or a cache between them and the workers.
- `node` polls every 2 s over a connection that it keeps, so two gateways each answer 250 brief statuses a second at 1,000 machines.
- A worker keeps a link to every other machine ([warm-links.md](warm-links.md)).
- Spares are not in the tree, so the leader sends each one every checkpoint's order itself. With 900 spares among 1,000 machines, that would be about 36 MB every 5 s.
- TLS has run on one host only up to 200 machines. At 1,000, each worker has 2,000 handshakes in its first 6 s, and each coordinator about twice as many at once.
- A coordinator that leads as soon as it has started abandons the checkpoint under way, because it has not heard the stores yet.
- None of this has run on a large cluster of real machines. On one machine with 160 workers, freezing an aggregator for 10 s and then the leader caused
  no rollback in three runs. The worst gap was 140 ms in two of them. In the third, at a load average of 156, it was 472 ms, and checkpoints were slow.
