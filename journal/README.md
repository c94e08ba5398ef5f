# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and what we had
guessed wrong. [baseline.md](baseline.md) has the figures of the first whole version, and [earlier-runs.md](earlier-runs.md) those of later ones.

**The grid**

- [Every message is mail](mail.md), even to the tile next door
- [The hotspot kernel does all its rounds](hotspot-kernel.md), though it need not
- [Queries and checkpoints are served while a worker rests](resting.md), and [queries ride the tick](queries.md)
- [What queries may cost a worker](query-cost.md), and [what clients may cost a listener](admission.md)

**Moving load**

- [Ranges move as slices](cutover.md): the race against `pause` and `shadow`
- [The balancer](balancer.md), and [cores whose speed jumps](balancer-noise.md)
- [Planning is a job](planning.md), and when sealing waits for it
- [Keeping each worker in one place](locality.md)
- [Relieving a worker faster than a fire grows](relief.md)
- [Finding neighbours](neighbours.md)
- [Holding a worker to its memory](memory.md)

**The full size**

- [A worker's threads share each tick](threads.md): jobs, work stealing and copy-on-write snapshots
- [Flat out on one machine](one-machine.md): caches, shared memory, and cores that never sleep
- [Relaying round stalled links](stalls.md), and [dialling links before a tick needs them](warm-links.md)
- [The control plane on a thousand machines](control-plane.md): aggregators, and why all the stores still witness
- [Workers in reserve](reserve.md)
- [Between machines, packets cost more than bytes](fewer-packets.md), so [small frames take two hops](forwarding.md)
- [One overloaded machine](overload.md)
- [Seeing a slow machine, and doing without it](slow-machines.md)
- [Bulk bytes follow the delay](bulk-bytes.md)
- [Large buffers reuse their pages](spare-pages.md)
- [Links](transport.md), and [their encoding](encoding.md)
- [A store's writes and etcd's fsync](disk-writes.md)

**Faults**

- [When an etcd member may vote](etcd-membership.md), and [when etcd goes back](witness.md)
- [A takeover costs no tick](takeover.md): the lookahead, the standby's suspicion, and elections in etcd
- [Two replicas of every shard](replicas.md): covering for a late partner, and why only agreed ticks are logged
- [Clients use several gateways](several-gateways.md): two tick streams, and probes in place of timeouts
- [When a bit flips on an etcd disk](etcd-rot.md), and who may reach a local etcd
- [What live inputs cost, and who pays](live-inputs.md), and when repeated rollbacks halt a run
- [Starting a new generation](recovery.md): where a rollback's time goes, the pace of a replay, which workers load the grid, and which deaths are counted
- [Doing without a store](lost-stores.md)
- [A new build must reproduce the run](upgrades.md), and [every data folder names its owner](folder-owners.md)
- [A tick that stands still is always explained](explaining-stalls.md)
- [What an operator is told after a mistake](operator-mistakes.md)
- [Supervision](supervision.md), its races, and what an idle cluster costs
- [What the simulator found](simulator.md), [the spin model](spin-model.md), and [what an audit from outside found](audit.md)
- [Simulating machines that have one core](one-core-simulation.md), and the checkers for late workers and for balance
- [Transcripts that survive changes to the protocol](transcripts.md)
- [Checking and measuring from outside](outside-checks.md)
- [Tests that were replaced or narrowed](replaced-tests.md), and who was right

**Writing a model**

- [A mistake in a model is a compile error](model-mistakes.md), and what `check` finds

**Wildfire**

- [How a fire spreads](fire-spread.md), and [its smoke's coarser grid](smoke-grid.md)
- [Landscapes are fetched in pages](landscape-pages.md)
- [Checkpoints drop their runs of zeros](sparse-checkpoints.md), and [ticks pass over blank planes](blank-planes.md)

## Targets missed so far

[docs/performance.md](../docs/performance.md) and [earlier-runs.md](earlier-runs.md) have the runs.

| target | figure | what we would do next |
| --- | --- | --- |
| unpaced, within 1.2x of the limit on valleys-120m and flash-100m | met by medians (1.10x, 1.07x), with a faster kernel than the limit's; but three rounds of six took 1.24x to 1.28x | share tiles within a tick: [the last worker steps 1.3 times as long as the mean](one-machine.md#what-is-left) |
| finish valleys-120m before the MPI peer when both save | 1.08x its time | the same |
| the busiest worker within 1.15x of the mean in 95% of ticks | 1.43x on a quiet host, 1.83x on a busy one | The cores' own speeds jump by more than that; only sharing work within a tick could hide it |
| no gap over 200 ms with forced moves | two in eight runs, of 217 and 228 ms | find what held up one worker's messages in the second, on a quiet host |
| with forced moves, gap p99 within 120 ms and lag within 200 ms | 125 ms in one run of eight; 133 ms and a lag of 497 in another, both on busy hosts | share tiles within a tick, to ride out a core that the host takes away |
| lag within 200 ms while scaling from 24 workers to 12 | 201 ms | nothing: twelve barely carry the peak |
| the saved tick at most 15 s old, on flash-100m behind 500 Mbit/s links | 16.6 s | send two copies first, and let the stores make the third |
| valleys-2b: no gap over 200 ms | none in one run, and one of 235 ms in the next; 102 with [an overloaded machine](overload.md) | measure again, now that [slow machines are seen](slow-machines.md) |
| unpaced at 400 workers, 70% of the rate at 36 | 64% and 66% of that at 40 | let the workers of a machine share tiles within a tick |
| wildfire at 100 million cells, no gap over 200 ms | five in one run of four, on a busy host, the worst 238 ms; on a quiet one, 120 ms at worst | set a checkpoint aside without holding up the next tick |
| with threads, unpaced on one machine: 0.85x of 063af41 as 1 worker of 24, and 0.9x as 4 of 6 | 0.84x to 0.96x, and 0.86x to 1.00x | cut the cost of each message, and the wait for the last thread: [threads.md](threads.md#what-was-serial) |
| the same as 24 workers of 1 thread: at most 1.1x | 1.12x to 1.37x | [find the cause](threads.md#single-threaded-workers-are-slower), starting with the deleted shared-memory rings |
| storm-120m behind 200 Mbit/s links: no gap over 200 ms, and no growing lag | 44 to 89 late gaps, and 10 to 25 s behind. It saves now, and had 4 to 7 late gaps when it did not | take in spares before the links are full |
| a worker killed at valleys-120m's peak costs at most 2 s | 2.1 s midway between two saves, and 2.9 s just before one | [replay only the lost ranges](recovery.md#where-a-rollbacks-time-goes) |
| storm-2b on 80 machines: no gap over 200 ms | one gap of 207 ms in four runs, and one of 227 ms with 400 workers | [replicas](stalls.md#what-is-left) |
| the same: query p99 within 250 ms, and the saved tick at most 20 s old | 267 to 303 ms; 17.4 to 21.1 s | trace the slowest queries, which we have not done |
| the same: no worker above twice the median for 10 ticks | 7 to 14 ticks | see [relief.md](relief.md) |
| storm-600m on 300 one-core machines: no gap over 200 ms | 1 to 7 in a run, the worst 349 ms | find out why one worker stays above twice the median for hundreds of ticks |
| peak-2b unpaced on 40 machines: 13 ticks a second | 7.5, on machines whose step alone took 85 ms | measure on faster machines, before sizing a cluster for replicas |
| a worker's connections within three times its neighbours | 610 for 80 neighbours | nothing: [dialling on demand is worse](warm-links.md) |
| fewer lines of code for links and load than at c836766 | [2,188 against 1,764](bulk-bytes.md#how-much-code-there-is) | |
| two replicas: no gap over 200 ms under any fault | 204 ms once in 21 faults on 200 cores; 218 and 240 ms after two of seven on 640; up to 2 s on very busy hosts | [pair a lost zone's survivors, and drop a slow replica at once](replicas.md#what-the-full-size-found) |
| two replicas without faults: gap p99 within 115 ms, and none over 150 | 150 and 191 ms | quieter hosts, or more cores |
| one replica: a destroyed machine costs at most 12 s at full size, and 2 s on one machine | 25 s; 2.0 to 2.9 s | [replay only the lost ranges](recovery.md#where-a-rollbacks-time-goes) |
| one replica, one link capped: on time again within 20 s | 25 s, and the lag did not shrink, on busy hosts | measure again beside an older build |
| 300 one-core machines keep the schedule | 5.8 s behind with one replica, and 21 s with two | [the slowest step is three times the median](forwarding.md#what-we-measured) |
| peak-2b on schedule on 40 machines | 4.2 s behind | find the number that suffices |

## Old names

Entries keep the words that the code used when they were written.

| in old entries | now |
| --- | --- |
| Stint | `TickLoop` |
| Machine (the class) | `StateMachine` |
| beat | heartbeat |
| Roll | `FailureDetector` |
| Herald, Bulletin, Feed | `LogBroadcaster`, `ScheduleUpdate`, `LogUpdate` |
| Notary, Doubt, ceiling | `LogLossGuard`, a conflict with the log, the seal limit |
| Custodian, Keep, Keeper | `ChunkPlacement`, `ChunkAssignment`, `Repairer` |
| Shelf, Intake | `ChunkFiles`; `UploadReceiver` or `InputQueue` |
| Books | `RunMetadata` |
| Metronome | `TickClock` |
| Tally | `TickSummary` |
| Note, Reading, Strike | `LogEvent`, `Metric`, `Failpoint` |
| Grievance, patience | suspicion, timeout |
| Beacon, Standing, EtcdSeat, seat | `StatusPort`, `MemberStatus`, `EtcdMemberConfig`, a member's index |
| a supervisor's job, Keeper, Listing, tend | `Service`, `Supervised`, `ProcessInfo`, `check` |
| Wishes | `WorkerLayout::Request` |
| Keeping | `Durability` |
| PortBook | `PortReservations` |
| Meters | `GatewayMetrics` |
| insist | retry; of a checkpoint, to upload although ticks are waiting |
| Puppet | in the host's tests: `TestHost` |
| Resting, Gathering | `AtBoundary`, `AwaitingNeighbours` |
| near, strip, rim, Before | halo, `HaloStrip`, `WithHalo` |
| Far, letter, mail, Arrival | message |
| parcel, sack, Carrier | batch, `SendBuffer`, `Router` |
| Arrivals, Departures | `FrameReceiver`, `FrameSender` |
| plea, PleaAllowance | a request to resend a frame, and its budget. Both are deleted; `FrameRequest` is their nearest successor |
| detour | relay |
| chute, knock, doze | a shared-memory ring between workers, and its wake-up. Threads have replaced them |
| curfew, hurry, behind, spread | rules for when checkpoints may be uploaded |
| Room, weigh, spilt | `MemoryBudget`, to estimate the size of, dropped |
| InputRoom | `InputBudget` |
| Desk, errand | `PendingQueries`; a hand-off between threads |
| Haste, runway, spell | busy-polling, lookahead, a period with or without SMT contention |
| muster, hearsay | membership; learning that a worker is alive from its reports |
| Sidelines, pardon | `Quarantine`, and leaving it |
| reserve, call up | spares, and adding one to the roster. Of memory: headroom |
| Pace (the balancer's) | `WorkerSpeed` |
| Seat, Account | `WorkerCapacity`, `WorkerLoad` |
| Lot, Market, Offer, Terms, Draft | `Segment`, `MoveSearch`, `Candidate`, `Constraints`, `Plan` |
| Piece, Survey, Outlook, Gauges | `RangeLoad`, `LoadSample`, `LoadForecast`, `SpeedEstimator` |
| cargo, unborn, land, homing | the bytes that a move ships, new tiles, a range of keys, locality |
| ignite, ignition (outside the wildfire model) | activate, activation |
| mend, trouble | fix, error |
| a chunk counts | a chunk is durable: two stores have synced it |
| etcd goes back | etcd loses entries of the log |
| Storm, Referee, Weather, amnesia, burrows | in the simulator: `FaultInjector`, `Checker`, severity, log loss, the test model |
| ignites, ignition (of any model), `IgnitionSite`, `IgnitionLookahead`, `find_ignitions` | `activates`, activation, `ActivationSite`, `ActivationLookahead`, `find_activations`. The wildfire model keeps its ignitions, and the HTTP API still gives `ignition` as the reason for a move |
| near field, near message, rim, strip, `Before`, `before()` | halo field (`Visibility::halo`), a cell's value in a halo, halo, `HaloStrip`, `WithHalo`, `with_halo()` |
| `reached()`, `look_ahead()` | `with_active_neighbour()`, `prefetch_next_tile()` |
| `Far`, far message, letter, mail | a model's `Message`; `CellMessage` inside the runtime |
| `Arrival`, `arrivals()`, `message()` | `ReceivedMessage`, `messages()`, `payload()` |
