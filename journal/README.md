# The journal

There is one file for each key decision: the problem and how we knew, the options with their numbers, the choice, and what we had
guessed wrong. An entry tells how things stood when it was written; [the architecture](../docs/internals/architecture.md) tells how they stand now.
[The bugs](bugs/README.md) have an index of their own, and [a table below](#old-names) translates names that have changed.
The developers, testers, auditors and second readers in these entries were all models.

## Twenty decisions to read first

| | decision | why read it |
| --- | --- | --- |
| 1 | [Every message is mail](mail.md) | With one path for near and far messages, a move or a checkpoint has no special case. |
| 2 | [Ranges move as slices](cutover.md) | This is the central problem. Three cutovers were built and raced, and copying ahead lost. |
| 3 | [The balancer](balancer.md) | It plans from a map of load by key, because every measurement is stale when it arrives. |
| 4 | [Holding a worker to its memory](memory.md) | It shows the ways in which a hot valley can overfill a worker, and what bounds each. |
| 5 | [A worker's threads share each tick](threads.md) | With a process for each core, a tick took 92 ms for 16 ms of work. |
| 6 | [The step at its roofline](step-roofline.md) | It measures the processor's limit, and what each change gained towards it. |
| 7 | [Whole ticks wait to be due](two-cursors.md) | Workers compute ahead, so that a machine's hiccup reaches no client. |
| 8 | [Versions of the tiles](versions-of-tiles.md) | They let a query see the published tick while its worker is ahead, in bounded memory. |
| 9 | [The control plane on a thousand machines](control-plane.md) | Heartbeats alone would have swamped the leader's thread. |
| 10 | [Small frames take two hops](forwarding.md) | Between real machines, packets cost more than bytes. |
| 11 | [Saves take what the ticks leave](saves-that-yield.md) | Checkpoints share the links with the ticks, and once put a run 43 s behind. |
| 12 | [A takeover costs no tick](takeover.md) | It explains why ticks are sealed ahead, and what bounds that lead. |
| 13 | [When etcd goes back](witness.md) | Raft trusts its disks. We promise to survive old ones, so the stores witness the log. |
| 14 | [We keep etcd](keeping-etcd.md) | A smaller design without it was model-checked, and not taken. |
| 15 | [The crew keeps what it rebuilds](the-crew-keeps-it.md) | This is how a lost worker is replaced without sending the others back. |
| 16 | [Two replicas of every shard](replicas.md) | Twice the cores hide a lost machine altogether. |
| 17 | [What the simulator found](simulator.md) | Every role is a state machine without I/O, so that one seed repeats any fault. |
| 18 | [Where the time goes on real machines](where-the-time-goes.md) | It says what limits the pace at scale, and where the pace is missed. |
| 19 | [Real fires outran the model](real-fires.md) | It scores the wildfire against satellites and a peer, and corrects a score that flattered it. |
| 20 | [One snapshot serves for backups, branches, history and salvage](snapshots.md) | Forecasts, ensembles and amendments all build on it. |

## All decisions

[baseline.md](baseline.md) has the figures of the first whole version, [earlier-runs.md](earlier-runs.md) those of later ones,
and [one-machine-record.md](one-machine-record.md) those of the finished source on one machine.

### The grid

- [Every message is mail](mail.md), even to the tile next door
- [The hotspot kernel does all its rounds](hotspot-kernel.md), though it need not
- [Sweeps in place, and cheaper messages](step-cost.md)
- [Where the runtime's time goes, and cheaper coarse windows](runtime-profile.md)
- [The step at its roofline, and windows that are written once](step-roofline.md)
- [A worker's threads pool their messages](pooled-messages.md)
- [Queries are answered from the published tick](published-tick.md)
- [Whole ticks wait to be due](two-cursors.md), so that a stall reaches no client, and workers keep [versions of the tiles](versions-of-tiles.md)
- [Queries and checkpoints are served while a worker rests](resting.md), and [queries ride the tick](queries.md)
- [What queries may cost a worker](query-cost.md), and [what clients may cost a listener](admission.md)

### Moving load

- [Ranges move as slices](cutover.md): the race against `pause` and `shadow`
- [The balancer](balancer.md), and [cores whose speed jumps](balancer-noise.md)
- [Planning is a job](planning.md), and when sealing waits for it
- [Keeping each worker in one place](locality.md)
- [Relieving a worker faster than a fire grows](relief.md)
- [Foreseeing a cost that spreads](surges.md), and telling it from noise
- [Keeping a group of seats together on the map](groups.md)
- [Finding neighbours](neighbours.md)
- [Holding a worker to its memory](memory.md)

### The full size

- [A worker's threads share each tick](threads.md): jobs, work stealing and copy-on-write snapshots
- [Flat out on one machine](one-machine.md): caches, shared memory, and cores that never sleep
- [Relaying round stalled links](stalls.md), and [dialling links before a tick needs them](warm-links.md)
- [The control plane on a thousand machines](control-plane.md): aggregators, and why all the stores still witness
- [Workers in reserve](reserve.md)
- [A router with bounded links](router.md), and its runs on 300 machines
- [What a tick costs a one-core machine beside its step](one-core-costs.md)
- [What a frame costs a one-core machine](frame-cost.md), and [what an unpaced tick waits for](unpaced-cost.md)
- [Saves take what the ticks leave](saves-that-yield.md), have [fewer bytes](fewer-saved-bytes.md), and [go faster while the run is ahead](saving-ahead.md)
- [A save is an even trickle, and goes round starved machines](even-saves.md)
- [Those saves and computing ahead, on real machines](real-runs-ahead.md), and [on one quiet machine](quiet-figures.md)
- [Where the time goes on real machines](where-the-time-goes.md), and [halving the tick](halving-the-tick.md)
- [What grew on the leader's thread](leader-costs.md), and [starting a thousand machines without all of them](large-cold-start.md)
- [Between machines, packets cost more than bytes](fewer-packets.md), so [small frames take two hops](forwarding.md)
- [One overloaded machine](overload.md)
- [Seeing a slow machine, and doing without it](slow-machines.md)
- [Evicting a machine only if the run is better off](who-holds-the-run-up.md)
- [Towards one judge of slow machines](one-judge.md)
- [Balancing on machines that share their hosts](shared-hosts.md)
- [Bulk bytes follow the delay](bulk-bytes.md), and [uploads once overlapped the ticks that had slack](younger-saves.md)
- [Large buffers reuse their pages](spare-pages.md)
- [Links](transport.md), [their encoding](encoding.md) and [their threads](link-threads.md); [payloads stay off the worker's loop](payloads-off-the-loop.md)
- [A store's writes and etcd's fsync](disk-writes.md)
- [What a checkpoint costs the processors](checkpoint-cost.md), and [what etcd does](etcd-cost.md)
- [A link within a machine is authenticated, and not encrypted](links-within-a-machine.md)
- [The last proofs on real machines](last-proofs.md), and [what a fault costs at two billion cells](faults-at-full-size.md)
- [Old against new](old-against-new.md)

### Faults

- [When an etcd member may vote](etcd-membership.md), and [when etcd goes back](witness.md)
- [A takeover costs no tick](takeover.md): the lookahead, the standby's suspicion, and elections in etcd
- [Two replicas of every shard](replicas.md): covering for a late partner, and why only agreed ticks are logged
- [Clients use several gateways](several-gateways.md): two tick streams, and probes in place of timeouts
- [etcd 3.5, and the settings of an external etcd](etcd-3-5.md), and [containers](containers.md)
- [When a bit flips on an etcd disk](etcd-rot.md), and who may reach a local etcd
- [What live inputs cost, and who pays](live-inputs.md), and when repeated rollbacks halt a run
- [Starting a new generation](recovery.md): where a rollback's time goes, the pace of a replay, which workers load the grid, and which deaths are counted
- [Replicas and forwarding were set aside](replicas-set-aside.md) and [merged later](replicas-merged.md); [their runs](runs-with-replicas.md)
- [The whole at full size](full-size-proofs.md): wildfires of 2 and 11 billion cells, `storm-2b` under faults, which machines to choose, and an audit on 160 machines
- [Why two replicas fell behind at full size](two-replicas-at-full-size.md), and why ticks were late after a takeover
- [Why two replicas fell behind on 640 cores](large-machines.md): an older build in turn, and what the links carry
- [Towards a thousand real machines](a-thousand-machines.md): two sets of 300 missed the pace
- [The finished source at full size](final-proofs.md), and its audit on 160 machines
- [A lost shard is rebuilt by a crew, outside the log](rebuild.md), and [an independent trial of that](rebuild-trial.md); [its gap, beside a rollback and two replicas](rebuild-gap.md); [a crew that is chosen for speed](rebuild-crew.md)
- [The crew keeps what it rebuilds, and no survivor goes back](the-crew-keeps-it.md)
- [Lasting machines](lasting-machines.md): where copies go, when machines leave together
- [Stores keep the inputs](essentials.md), and [why etcd stays](keeping-etcd.md)
- [One snapshot serves for backups, branches, history and salvage](snapshots.md)
- [Run folders frozen for tests](frozen-runs.md)
- [Doing without a store](lost-stores.md)
- [A new build must reproduce the run](upgrades.md), and [every data folder names its owner](folder-owners.md)
- [A tick that stands still is always explained](explaining-stalls.md)
- [What an operator is told after a mistake](operator-mistakes.md)
- [Supervision](supervision.md), its races, and what an idle cluster costs
- [The supervisors as state machines](supervisors-as-state-machines.md), and trust in the log as a type
- [Slow ticks](slow-ticks.md): sealing by time, so that a run rests between two ticks
- [What a run has accepted stays accepted](accepted-stays-accepted.md)

### Tests, audits and trials

- [What the simulator found](simulator.md), [the spin model](spin-model.md), and [what an audit from outside found](audit.md)
- [What keeps each promise](what-keeps-each-promise.md), and [how each was audited](audit-of-the-promises.md)
- [The audit after the replicas were merged](audit-of-the-merge.md), and [after the router](audit-of-the-router.md)
- [The audit of the fixes that made the tests steady](audit-of-the-last-fixes.md), and [with rebuilding as the default](audit-of-the-release.md)
- [Trials of rebuilding by default, blame, local links and routing](trials-of-the-last-changes.md)
- [The audit of the reserve and of the saves that yield](audit-of-the-reserve-and-the-saves.md)
- [Simulating machines that have one core](one-core-simulation.md), and the checkers for late workers and for balance
- [A simulated cluster that was let go never came back](simulated-cluster-let-go.md)
- [Trials of the kept rebuild](trials-of-the-kept-rebuild.md)
- [Simulated hosts that stall as real ones did](simulated-stalls.md)
- [Transcripts that survive changes to the protocol](transcripts.md)
- [Checking and measuring from outside](outside-checks.md)
- [The checks ran side by side](ci-lanes.md), and now [build first, and run from one queue](ci-queue.md), with [their files in memory](tests-in-memory.md); [a shorter edit loop](edit-loop.md)
- [Unit tests that failed by chance](steady-unit-tests.md)
- [Tests on real processes that failed by chance](steady-cluster-tests.md)
- [Tests that were replaced or narrowed](replaced-tests.md), and who was right; [a fifth reading](fifth-reading-of-the-tests.md) and [a sixth](sixth-reading-of-the-tests.md)
- [The audit after the fixes to 1e806276](audit-after-the-fixes.md)
- [A second reading of the changed fault tests](second-reading-of-the-fault-tests.md)
- [A second reading of later changes to the tests](second-reading-of-the-later-fault-tests.md)
- [Seven failing seeds had three causes](seven-seeds.md)
- [Verdicts on the known issues](known-issues-verdicts.md), with the proofs of what is impossible
- [A third reading of the changed tests](third-reading-of-the-tests.md), and [a fourth](fourth-reading-of-the-tests.md)
- [A second reading of the fixes after 3dd28d8b](second-reading-of-the-fixes-after-3dd28d8b.md) and [of their mends](second-reading-of-the-mends.md), and [the tally of CI](ci-tally.md); [what reading them turned up](reading-the-fixes-after-3dd28d8b.md)
- [The audit of slow ticks and branches](audit-of-slow-ticks-and-branches.md)
- Independent trials of [the endings, the upgrades and long periods](trials-of-endings-and-periods.md), with Santa Ana through faults; of [clients and the map](audit-of-clients-and-the-map.md); of [the weather and the new physics](breaking-the-weather.md); and of [the vector reader](trial-of-the-vector-reader.md)
- [The audit of the finished source](audit-of-the-finished-source.md)
- [Fresh seeds and old defects on the finished source](seeds-and-defects-on-the-finished-source.md)
- [What held in the trials of 19c7d0e9](trials-of-the-second-fixes.md)

### Clients and documents

- [What the Python client costs](python-client-cost.md)
- [What a map tile costs, and the text of HTTP](map-tiles.md)
- [Clients behind proxies](behind-proxies.md): URLs, the stream's end and its ids
- [A shorter manual](a-shorter-manual.md), with [its fine print](fine-print.md) and [the byte layouts](byte-layouts.md)

### Writing a model

- [A mistake in a model is a compile error](model-mistakes.md), and what `check` finds

### Wildfire

- [How a fire spreads](fire-spread.md), and [its smoke's coarser grid](smoke-grid.md)
- [A top speed of influence](top-speed.md) makes arrivals the same at any tick length
- [The wildfire keeps its state with its tiles, and paints smoke when it is read](wildfire-cost.md); [what it waited for after that](wildfire-stalls.md)
- [Crown fire, and weather that varies over the land](crowns-and-local-weather.md); [spotting, and two real fires](spotting.md); [the day's news](days-news.md); [named places](named-places.md)
- [Weather files, dates and times](weather-files-and-times.md)
- [Real fires outran the model](real-fires.md): Cruz's crown fire, and the embers' delay and scatter
- [A live wind fades](fading-winds.md), [weather that runs out](weather-that-runs-out.md), and [labels are understood or refused](understood-labels.md)
- [One reader for vector input](one-vector-reader.md), and [observations of part of a fire](partial-observations.md)
- [Ensembles](ensembles.md)
- [A forecast is a tick and an input log](forecasts.md): towns, parts, and what a member costs
- [An amended past is a branch that catches up](amend.md), and so does [a run that follows the clock](follow-clock.md); [trials of amending](trials-of-amending.md)
- [New gridded weather is an input](new-weather.md), and so are [spread factors and burn periods](analysts-controls.md)
- [An independent trial of forecasts, places, parts and new weather](trial-of-a-forecasters-day.md)
- [What the model is checked against](wildfire-checks.md)
- [An independent trial of crowns, local weather, the day's news and ensembles](analyst-on-the-days-news.md); [the files that it left misread](bugs/bug-guessed-units.md)
- [An independent trial of units, large perimeters, named places and the supervisors](analyst-on-perimeters-and-places.md)
- [What an import and an export cost](import-and-export-cost.md)
- [The map as a forecaster's view](forecasters-map.md)
- [Forecasts on the map](forecasts-on-the-map.md)
- [Landscapes are fetched in pages](landscape-pages.md)
- [Checkpoints drop their runs of zeros](sparse-checkpoints.md), and [ticks pass over blank planes](blank-planes.md)

### The fixes to 3dd28d8b

- [Changing the witnesses](changing-the-witnesses.md)
- [What an amended run inherits](inheritance.md)
- [The leader logs a large input's parts](inputs-in-parts.md)
- [One reader for each kind of file, on every route](one-reader-on-every-route.md)
- [The pace follows from the log, and never moves forward](pace-from-the-log.md)
- [A rebuild at full size is bound by the stores' links, and by the size of its crew](rebuilds-at-full-size.md)
- [One rule for signals](one-rule-for-signals.md)
- [Copying the records ahead of the end](records-ahead-of-the-end.md)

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
| near, strip, rim | halo, `HaloStrip` |
| Far, letter, mail, Arrival | message; `CellMessage` |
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
| `IgnitionLookahead`, `find_ignitions` | `ActivationLookahead`, `find_activations` |

What a model's author sees has kept its released names, such as `ignites`, `Visibility::near`, `before()`, `Far` and `arrivals()`.
