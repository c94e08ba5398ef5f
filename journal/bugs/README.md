# Bugs

Each file says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. [The known issues](../../docs/known-issues.md) are those that are still open.
[The journal's index](../README.md) has the decisions. The developers, testers, auditors and second readers in these entries were all models.

The earlier bugs are grouped by the harm that they did, and those found after 1e806276 by their subject.

## Lost data

- [Chunks stayed short of copies, because the leader counted living stores](bug-copies-were-not-counted.md)
- [A slow store wrote the chunks of a replaced checkpoint before those of the saved one](bug-dead-chunks-written-first.md)
- [A gateway served a log that the stores had contradicted](bug-doubted-log-served.md)
- [A `node` said "drained" while the run needed its member of etcd](bug-drained-while-etcd-needs-it.md)
- [A member of etcd from an earlier run could join while no other supervisor answered](bug-earlier-member-joins.md)
- [Empty stores confirmed any log](bug-empty-stores-confirm-any-log.md)
- [The files of etcd were neither synced when copied nor checked on the disk](bug-etcd-files-unsynced-and-unchecked.md)
- [A power cut after an export left a raster that showed no smoke](bug-export-lost-in-a-power-cut.md)
- [Processes adopted, and emptied, the data of other runs](bug-foreign-data.md)
- [A coordinator that had been frozen went on with a log that had gone back](bug-frozen-leader.md)
- [etcd lost its last write when the only member that still had it could not start](bug-last-write-of-a-failing-member.md)
- [A leader that had been cut off went on with a log that had gone back](bug-leader-returns-to-old-disks.md)
- [A member of etcd started among others with whom it had not compared its log](bug-member-starts-uncompared.md)
- [Members of etcd whose log files were gone voted with empty logs](bug-member-votes-with-an-empty-log.md)
- [A new run began although a store showed that there had been one](bug-new-run-beside-a-witness.md)
- [Raft replaced the only log that a halted run could be mended from](bug-newest-log-replaced.md)
- [A minority of old disks made a run diverge in silence](bug-old-witnesses.md)
- [A passing read error made the run give up its saved tick, and delete it](bug-read-error-deletes-saved-tick.md)
- [Removing machines one at a time lost the saved tick, and `save` still confirmed it](bug-removing-machines-loses-saved-tick.md)
- [The background check and `verify` read the page cache, and missed rot on the disk](bug-rot-behind-the-page-cache.md)
- [A member of etcd died of its data again and again, and was never mended](bug-rotten-member-crash-loops.md)
- [A log that had been set aside was discarded unread](bug-set-aside-log-discarded.md)
- [Chunks whose stores were silent kept all others from being fetched](bug-silent-stores-starve-fetches.md)
- [A Slurm job that was submitted again began the run anew](bug-slurm-job-forgets-its-disks.md)
- [A member of etcd with a sound disk gave up its vote](bug-sound-member-gives-up-its-vote.md)
- [`tickgrid trust-log` repeated the operator's word](bug-trust-log-is-repeated.md)
- [Two lost disks of etcd ended a run whose stores were whole](../bug-two-lost-etcd-disks.md)
- [Four members of etcd out of five started with two old disks](bug-two-old-etcd-disks-of-five.md)
- [A saved tick was given up though a store still had the missing chunk](bug-unlisted-copy.md)
- [A member of etcd that could not serve kept a sound one out](bug-useless-member-keeps-others-out.md)
- [Zeros in the middle of an etcd log passed for its end](bug-zeros-in-an-etcd-log.md)

## Wrong answers

- [An alarm could name too few ticks as doubtful](bug-alarm-names-too-few-ticks.md)
- [A small input was refused for tiles that were counted twice](bug-input-refused-for-tiles-counted-twice.md)
- [Arrival times depended on the length of a tick](bug-arrivals-depend-on-the-tick.md)
- [A tick was published again without the mark `replay`](bug-replay-unmarked-after-an-overflow.md)
- [Smoke depended on the wind's angle to the grid](bug-smoke-depends-on-direction.md)
- [Rasters were misread in silence, and a fire that was cut off looked whole](bug-misleading-rasters.md)
- [The map stated six things that it did not know](bug-map-says-what-it-does-not-know.md)
- [A flank was up to 3.6 times too intense](bug-flank-intensity.md)
- [Without TLS, bytes that changed on a link were believed](bug-changed-bytes-on-a-link.md)
- [`check` passed unsound models](bug-check-passes-unsound-models.md)
- [A checked upgrade could change ticks that had been published](bug-checked-upgrade.md)
- [A gateway that had just been cut off denied what exists](bug-cut-gateway-denies.md)
- [An export kept old overviews, and left out fields](bug-export-leaves-stale-files.md)
- [An export onto a full disk replaced a sound perimeter with a part of one](bug-export-on-a-full-disk.md)
- [A slow fire stood still in runs that were lit from shapefiles](bug-shapefiles-freeze-a-slow-fire.md)
- [A live ignition on a lake was acknowledged](bug-live-ignition-lights-nothing.md)
- [A read that failed was imported as ground that does not burn](bug-failed-read-does-not-burn.md)
- [A fire that crossed more than a tile in a tick fell behind](bug-fast-fire-falls-behind.md)
- [A fire that was lit in wet fuel never spread](bug-fire-lit-in-wet-fuel.md)
- [Fire passed between two firebreaks that overlapped](bug-fire-passes-joined-firebreaks.md)
- [The forecast was rounded to whole ticks](bug-forecast-rounded-to-ticks.md)
- [Frequent changes of weather shrank the fire](bug-frequent-weather-shrinks-the-fire.md)
- [The import cut holes in roads and rivers](bug-import-cuts-roads.md)
- [The import guessed the unit of slopes](bug-import-guesses-slope-unit.md)
- [The import misread elevations and slopes](bug-import-misreads-heights.md)
- [The import misread mirrored, turned and transparent rasters, and dates](bug-import-misreads-layouts.md)
- [A raster's overviews were imported in place of its pixels](bug-import-reads-overviews.md)
- [Python took a key of 0 for no key](bug-key-of-zero.md)
- [A new gateway could say that the run had one tick](bug-last-tick-zero.md)
- [The map drew marks, tiles and longitudes in the wrong place](bug-map-misplaces-marks.md)
- [The map acknowledged a wind, and dropped it](bug-map-reuses-an-old-key.md)
- [The map showed an old picture as "running"](bug-map-shows-old-picture.md)
- [`reduce=max` gave a value that no cell had](bug-maxima-of-nan.md)
- [An optional function under another name was ignored](bug-misnamed-function-is-ignored.md)
- [A misspelt optional function was ignored](bug-misspelt-function-is-ignored.md)
- [A cluster that was begun anew kept its `run`, and clients joined two runs into one series](bug-new-run-keeps-its-name.md)
- [Giving the number of the fuel's band dropped the terrain and the trees](bug-numbered-band-loses-the-others.md)
- [A stop that the operator had not given lifted a pause](../bug-pause-lifted-by-a-programs-stop.md)
- [A perimeter lit cells outside itself](bug-perimeter-lights-beyond-itself.md)
- [A retry from Python applied an input twice](bug-python-applies-input-twice.md)
- [Python placed a longitude and latitude up to 1.8 km off](bug-python-misplaces-lon-lat.md)
- [Python's ticks() ended early, hung, or began at 0](bug-python-ticks-end-early.md)
- [Python's ticks() never ended if one gateway lost the leader](bug-python-ticks-miss-the-end.md)
- [A slice at a fire's edge ships more than was planned](bug-slices-of-sparse-patches.md)
- [A raster that was cut short was imported, or refused in words that meant nothing](bug-raster-cut-short.md)
- [An input that was refused could be applied](bug-refused-input-applied.md)
- [A request that was repeated was answered by another run](bug-request-reaches-another-run.md)
- [A paused run that was started again seemed to have no cells](bug-restarted-pause-has-no-cells.md)
- [A save could name a tick older than one that the client had seen](bug-save-names-older-tick.md)
- [Short ticks erased the smoke](bug-short-ticks-erase-smoke.md)
- [Smoke was given the time of its tick's end, and showed its start](bug-smoke-has-the-wrong-time.md)
- [The cache of imports served old fuel](bug-stale-import-cache.md)
- [A stale name led a link to another machine, for good](bug-stale-name-leads-to-another.md)
- [A pause or a stop named a tick that was never reached](bug-stop-names-a-tick-never-reached.md)
- [A wind that swings made the fire too small](bug-swinging-wind-shrinks-the-fire.md)
- [Two exports into one folder left files of two ticks](bug-two-exports-mix-their-files.md)
- [The cluster and the reference could read one input differently](bug-two-readers-of-inputs.md)
- [`verify --dir` mended its copy of etcd, and called the run sound](bug-verify-mends-its-copy.md)
- [`verify` called runs sound that could not resume](bug-verify-vouches-for-lost-runs.md)
- [A user's own `.vrt` was imported from the overviews of its sources](bug-vrt-reads-overviews.md)
- [Some wildfire settings were misread, refused or silently useless](bug-wildfire-settings-misread.md)

## Strangers, readers and other users

- [One legal query killed a worker, again after each rollback](bug-answer-too-large-for-a-link.md)
- [Coarse queries slowed the ticks, and took a worker past its memory](bug-coarse-queries.md)
- [Another user could use up a `node`'s descriptors through etcd's dialler](bug-dialler-serves-strangers.md)
- [Another user of a machine could flood its member of etcd](bug-etcd-on-loopback.md)
- [Any user of the machine could join or command a local run](../bug-other-user-joins-up.md)
- [A run trusted a folder that another user had made](bug-other-users-folder.md)
- [The Python client printed its token in an error](bug-python-prints-token.md)
- [One address could keep every other's large window waiting](bug-room-for-answers.md)
- [A stranger could fill a process's memory, or stall the ticks](../bug-strangers-cost.md)
- [Another user could take the port of a role that was down](../bug-taken-ports.md)
- [One request with a long trailer aborted the gateway](bug-trailer-aborts-gateway.md)

## Hangs, halts and other broken promises

- [A gateway that thawed obeyed a pause whose client had long gone](bug-abandoned-order-obeyed.md)
- [An abandoned pause overruled a confirmed resume](bug-old-order-overrules-a-newer.md)
- [An abandoned `trust-log` lost an acknowledged input](bug-abandoned-word-for-the-log.md)
- [A log that was founded again went on without an input, in silence](bug-refounded-log-goes-on.md)
- [A backup and an empty disk confirmed an old log](bug-copied-store-confirms-an-old-log.md)
- [A run began again at tick 0 while its stores were late](bug-new-run-beside-late-stores.md)
- [A member that missed etcd's founding left no margin](bug-member-misses-the-founding.md)
- [`init --lasting` put etcd on machines that may vanish](bug-central-roles-may-vanish.md)
- [A changed `base_port` or `insecure` stranded etcd](bug-edit-strands-etcd.md)
- [etcd 3.5 was accepted, though it had never been run](bug-untested-etcd-accepted.md)
- [A node that is away until the others have gone never exits](bug-absent-node-misses-the-end.md)
- [A worker could not hold more than 127 GiB](bug-allocator-runs-out-of-mappings.md)
- [A member with a bad disk or link kept the lead of etcd, and slowed or halted the run](bug-bad-member-leads-etcd.md)
- [The balancer overlooked a worker that had become three times slower](bug-balancer-blinded.md)
- [A node that ran nothing but etcd did not exit](bug-bare-node-misses-the-end.md)
- [A folder that had lost both owner files stayed out until an operator came](bug-both-owner-files-lost.md)
- [After one takeover, an unpaced run could not be paused, saved or given inputs](bug-ceiling-of-quick-ticks.md)
- [The commands stayed with a gateway that was cut off](bug-commands-stay-with-cut-off-gateway.md)
- [A pause, a resume or a stop could be undone after it was acknowledged](bug-commands-undone.md)
- [Many messages for one block break the memory limit, and cannot be saved](bug-crowded-block.md)
- [One tile that was sent, or sent, over 256 MiB of messages ended the run](bug-crowded-tile.md)
- [A stall of the stores' disks got the workers evicted](bug-disk-stall-blames-the-workers.md)
- [A drained worker stayed for as long as a pause lasted](bug-drain-at-a-pause.md)
- [A drained worker stayed for as long as etcd was busy](bug-drain-waits-for-etcd.md)
- [A run waited for a store that had drained](bug-drained-store-is-waited-for.md)
- [Drains of all the workers at once were all acknowledged](bug-drains-at-once.md)
- [Some drains never happened](bug-drains-that-never-happen.md)
- [After SIGTERM to every node, some waited for a save that never came](bug-each-node-wants-its-own-save.md)
- [An accepted input halted the run when its embers scattered](bug-embers-scatter-after-vetting.md)
- [An export ignored Ctrl-C, and left the run paused if it was then killed](bug-ended-export.md)
- [A worker that could not save could keep a run from ever finishing](bug-endless-replays.md)
- [etcd lost its quorum when connections broke while names did not resolve](bug-etcd-remembers-no-addresses.md)
- [A gateway that was away for a moment left an export's pause in place](bug-export-leaves-the-run-paused.md)
- [A member of etcd with one flipped bit applied nothing, and passed its database on](bug-false-applied-index.md)
- [An ignition with no geometry was dropped without a word](bug-feature-without-geometry.md)
- [A finished run refused queries without a reason](bug-finished-run-gives-no-reason.md)
- [A finished run that could not load its last tick gave no reason](bug-finished-run-hides-its-shortage.md)
- [A worker whose link came and went stopped the saving](bug-flapping-worker.md)
- [An empty disk founded a second etcd beside members that had no stamp yet](bug-founding-beside-unstamped-members.md)
- [A cluster that had overflowed could not be saved or stopped](../bug-full-cluster-never-stops.md)
- [A node that met a full disk was never started again](bug-full-disk-is-no-mistake.md)
- [Nothing was saved while the links were full](bug-full-links-starve-the-saving.md)
- [A full store hid a worker's bad link, and nothing was saved](bug-full-store-hides-a-bad-link.md)
- [An input that grew beyond any cluster was acknowledged](bug-growing-input.md)
- [A run that fitted halted for good as "out of memory"](bug-halt-on-an-estimate.md)
- [Machines without workers left before the save that the others needed them for](bug-heads-leave-before-the-save.md)
- [A broken link had frames sent twice that had never been sent](bug-held-frames-sent-twice.md)
- [Two machines with hopeless links were dropped in turn](bug-hopeless-links-take-turns.md)
- [An ignition beyond `--ticks` was acknowledged without being weighed](bug-ignition-beyond-ticks.md)
- [Scattered tiles and messages took a worker beyond its memory](bug-indexes-outside-the-budget.md)
- [Restarted workers and gateways are sent the input log again at every heartbeat](bug-input-log-never-reaches-workers.md)
- [An interrupted verify left its copy of etcd's data behind](bug-interrupted-verify.md)
- [`up --json` never exited after a crash just behind the last manifest](bug-json-resume-never-exits.md)
- [Archiving a large input log stalls the ticks, or never ends](bug-large-base-stalls-ticks.md)
- [Large wildfire inputs hold up the tick that they are bound to (open)](bug-large-inputs-in-one-tick.md)
- [A worker that was slow to receive large inputs was taken for deaf](bug-large-inputs-on-a-slow-link.md)
- [A gateway repeated large inputs while they were on their way](bug-large-inputs-repeated.md)
- [A large input log floods etcd, and nobody can lead again](bug-large-log-floods-etcd.md)
- [A move of over 4 GiB hangs for ever](bug-large-move-hangs.md)
- [The checker `late-worker` objected to a frame that was rightly sent again](bug-late-worker-checker-loses-count.md)
- [Raft's leader was stopped because another member had only just started](bug-leader-stopped-for-a-starter.md)
- [A leader that nobody heard kept the lead](bug-leader-that-nobody-hears.md)
- [A half-joined learner kept etcd from being founded again](bug-learner-blocks-refounding.md)
- [The check of the one-definition rule did not finish](bug-lint-takes-too-long.md)
- [A long step was blamed on the stores](bug-long-step-blamed-on-the-stores.md)
- [A slow name server held up a supervisor, and a takeover](bug-lookups-were-forgotten.md)
- [A worker whose reports alone were lost halted the run](bug-lost-reports.md)
- [A fire with a spot fire some way off was moved whole](bug-lumpy-profiles.md)
- [`min_tick` gave up although ticks kept coming](bug-min-tick-gives-up.md)
- [A model's exception with no message raised no alarm](bug-model-throws-no-message.md)
- [The run halted while most workers could not load, and the rest were not tried](bug-most-workers-cannot-load.md)
- [After a takeover, a run that stood still gave no reason](bug-new-leader-forgets-the-stall.md)
- [Adding a machine kept a run that had lost half its stores halted for good](bug-new-store-blocks-retirement.md)
- [No alert fired for a run that stood still](bug-no-alert-for-a-standing-run.md)
- [SIGTERM to every node saved nothing if the gateway's machine was gone](bug-no-save-without-a-gateway.md)
- [A node that missed the end never exited, and made the others exit again](bug-nodes-never-exit.md)
- [A heartbeat that was held up was answered with the whole input log](bug-old-beat-fetches-the-log.md)
- [An old pace froze a run that had got ahead](bug-old-pace.md)
- [A model that was built against the tarball found no etcd](bug-outside-model-finds-no-etcd.md)
- [Python's `ticks()` waited 90 s where it promised 60](bug-patience-of-a-silent-stream.md)
- [Draining a worker of a paused run begins a new generation (open)](bug-paused-drain.md)
- [The fault tests' recorder could hang for ever](bug-recorder-hangs.md)
- [A cut path or a stale link wasted a rebuild's attempts](bug-rebuilds-waste-attempts.md), and [wrong suspicion starved the saving](bug-suspicion-starves-the-saving.md)
- [After a rebuild, the queries that were with the lost worker waited 5 s and were refused](bug-queries-wait-for-a-lost-worker.md)
- [What a worker relayed for others was not counted](bug-relays-outside-the-budget.md)
- [An archive that no entry listed stayed for good](bug-unlisted-archive-stays-for-good.md)
- [An export that was killed left its draft for good](bug-killed-export-leaves-its-draft.md)
- [The copies of etcd's folder had no budget](bug-copies-of-etcd-have-no-budget.md)
- [A save was confirmed on two disks beside a store that had recovered](bug-recovered-store-is-passed-over.md)
- [Kept checkpoints gave way one checkpoint too soon](bug-kept-checkpoints-give-way-too-soon.md)
- [A repartition that was acknowledged could be dropped](bug-repartition-dropped.md)
- [Answers were sent again while they were on their way](bug-repeated-answers.md)
- [Replacing a model's library halted the run at the next death, and nothing said why](bug-replaced-library.md)
- [A machine that had been replaced removed its replacement from etcd](bug-replaced-machine-evicts-its-replacement.md)
- [Replacing the program's file halted the run at the next death](bug-replaced-program.md)
- [The status said "replaying" while nobody could load](bug-replaying-while-loading.md)
- [A store that restarted in a resting run never repaired its copies](bug-restarted-store-never-repairs.md)
- [One restored machine halted a run until the operator acted](bug-restored-machine-halts.md)
- [A save waited for a leisurely checkpoint](bug-save-waits-for-checkpoint.md)
- [A scale that could not be done ended the whole run](bug-scale-ends-up.md)
- [The search for a lost chunk missed copies, and could wait without end](bug-search-misses-copies.md)
- [A second run kept the first from leading](bug-second-run-keeps-the-lead.md)
- [The last checkpoint made poor use of a slow link that all workers shared](bug-shared-link-half-used.md)
- [Python's `ticks()` gave up late if several gateways were silent](bug-silent-gateways-stretch-the-patience.md)
- [A checkpoint whose bytes were arriving was begun again](bug-slow-checkpoint-begun-again.md)
- [A slow disk spent minutes removing files that it had never written](bug-slow-disk-removes-what-it-never-wrote.md)
- [On slow disks, a member of etcd never came back](bug-slow-etcd-outlasts-patience.md)
- [On slow disks, etcd never finished an election](bug-endless-elections.md)
- [Damaged members of etcd could go unnamed](bug-damaged-members-go-unnamed.md)
- [A node is slow to exit while another member of etcd is cut off](bug-slow-exit-beside-a-silent-member.md)
- [One link that was far too slow stopped the saving](bug-slow-link-stops-saving.md)
- [A slow link outlasts the simulator's patience (open)](bug-slow-links-outlast-the-simulator.md)
- [Five seeds of 50,000 made no progress (one is open)](bug-five-seeds-of-fifty-thousand.md)
- [Seeds that failed after many changes to the protocol met (three causes are open)](bug-seeds-after-the-merge.md)
- [Some limits on slow links and frozen machines are met with little margin](bug-slow-link-margins.md)
- [Relief from a slow machine misses its targets with some seeds](bug-slow-machine-margins.md)
- [One name that did not resolve held up every connection](bug-slow-name-lookup.md)
- [A machine that lost half its processor kept making ticks late](bug-slow-processor-not-evicted.md)
- [A slow writer kept the stores from giving each other their third copies](bug-last-copies-crawl.md)
- [A replica behind a slow link held up the saving, though its partner could have written](bug-slow-writer-keeps-its-part.md)
- [Ticks crawled round cut paths, until both ends were evicted](bug-cut-paths-crawl.md)
- [A store without an aggregator made the leader doubt its own hearing for ever](bug-bypass-looks-like-silence.md)
- [A store on a slow link was over a minute late with its copy of the saved tick](bug-slow-repair-on-a-slow-link.md)
- [Spares that joined for a moment's load never left](bug-spares-stay-in-use.md)
- [A stall on the links was taken for work, and called in every spare](bug-stalls-call-in-spares.md)
- [The trial of bad memory flipped bits in the heap](bug-bits-flipped-in-the-heap.md)
- [Pairs were given up in a passing stall](bug-pairs-given-up-in-a-stall.md)
- [`up --json` waited for ever for a reader that had stalled](../bug-stalled-reader.md)
- [A terminal that took no output stopped the supervisor](bug-stalled-terminal.md)
- [No standby could take over while names did not resolve](bug-standby-knows-no-names.md)
- [A run that stood still was `running`, with no reason](bug-standstill-without-a-reason.md)
- [A starved machine went unnamed if the others lost processor time too](bug-starved-among-the-busy.md)
- [A starved worker is not named on a host that starves them all (open)](bug-starved-worker-on-a-busy-host.md)
- [A stop was acknowledged after the last tick, and nothing exited](bug-stop-after-the-last-tick.md)
- [`tickgrid stop` failed with "end of stream", though the run had stopped](bug-stop-outruns-its-answer.md)
- [A stop never ends a run that has no room to replay (open)](bug-stop-when-no-replay-fits.md)
- [A stop never ended a run that waited for an upgrade](bug-stop-while-an-upgrade-waits.md)
- [Faults of the stores got sound workers evicted](bug-stores-fault-evicts-workers.md)
- [A tick stream that could not be served stayed alive for ever](bug-stream-that-hangs.md)
- [A worker that restarted during a recovery got the share of its last process](bug-table-cut-for-a-dead-process.md)
- [A run resumed with too low a `--ticks` said that it had finished, and answered nothing](bug-ticks-below-published.md)
- [A power cut between a record of etcd's log and its length word passed for damage](bug-torn-length-word.md)
- [A machine that had been replaced got in the way of its replacement](bug-two-machines-with-one-name.md)
- [Two machines of three waited for the third, though no disk was old](../bug-two-of-three-wait.md)
- [A firebreak that wound around a fire slowed every tick](bug-winding-firebreak-slows-ticks.md)
- [A worker that could not reach the stores halted the next recovery](bug-worker-cannot-load.md)
- [A worker that was cut from the other workers halted the run](../bug-worker-cut-from-its-peers.md)
- [A worker that did not hear the leader halted the next recovery](bug-worker-misses-the-rollback.md)
- [The documents contradicted each other, and had dropped promises](bug-documents-contradict.md)

## Later: the wildfire and its files

- [Four kinds of file gave a wrong fire in silence](bug-guessed-units.md)
- [A message's advice spoilt the user's netCDF](bug-advice-spoils-a-netcdf.md)
- [A calm first row was dropped](bug-calm-first-row-dropped.md)
- [A changed raster was taken for an old run's own](bug-changed-raster-taken-for-the-runs.md)
- [Classes of feet passed for LANDFIRE's](bug-classes-of-feet.md)
- [A converted perimeter froze a slow fire](bug-converted-perimeter-freezes.md)
- [A corrected observation kept the wrong one](bug-corrected-observation.md)
- [Local times were an hour off beyond a change of the clocks](bug-daylight-saving.md)
- [Days, and the clock's hours, passed for hours since the start](bug-days-pass-for-hours.md)
- [A breath of wind threw embers 100 m](bug-embers-in-a-breath-of-wind.md)
- [An ensemble left a folder with the files of two results](bug-ensemble-mixes-two-results.md)
- [Erased fire came back, and depended on the tick](bug-erased-fire-returns.md)
- [An erased false alarm slowed the true fire](bug-false-alarm-slows-the-fire.md)
- [A table's first sign won](bug-first-sign-wins.md)
- [Other fuel codes burnt as Anderson's](bug-foreign-codes-burn-as-andersons.md)
- [A GPX track was lit at the start](bug-gpx-lit-at-the-start.md)
- [Gusts and components passed for the wind](bug-gusts-pass-for-wind.md)
- [A slow fire stood still when lit from an hourly perimeter](bug-hourly-perimeters-have-no-ages.md)
- [Two kinds of ignition lost their time](bug-ignition-time-dropped.md)
- [An import could differ between processors](bug-import-depends-on-the-processor.md)
- [An inch mark swallowed ignitions](bug-inch-mark-swallows-ignitions.md)
- [An input beyond 49 days acted at the start](bug-input-tick-wraps.md)
- [Stale observation under another key](bug-stale-observation-under-another-key.md)
- [Wind height in a name](bug-wind-height-in-a-name.md)
- [KML data in its own namespace](bug-kml-data-in-its-own-namespace.md)
- [Sound files newly refused](bug-sound-files-newly-refused.md)
- [A killed export left files of two ticks](bug-killed-export-mixes-ticks.md)
- [A KML lost its unburnt islands](bug-kml-loses-islands.md)
- [A netCDF's calendar was ignored](bug-netcdf-calendar-ignored.md)
- [A netCDF's dates were ignored](bug-netcdf-dates-ignored.md)
- [A new importer took a run for another scenario](bug-new-importer-refuses-the-run.md)
- [Nordic points of the compass lost their east](bug-nordic-compass.md)
- [An observation's datum and time were ignored](bug-observation-ignores-its-labels.md)
- [True observations stopped the fire](bug-observations-stop-the-fire.md)
- [A GeoJSON that named one coordinate system twice was refused](bug-one-crs-by-two-names.md)
- [Another scenario's import vouched for a changed raster](bug-other-import-vouches.md)
- [Overlapping rings left their overlap unburnt](bug-overlapping-rings.md)
- [A packed forecast had false gaps](bug-packed-forecast-has-gaps.md)
- [Past weather barred an ensemble](bug-past-weather-refuses-an-ensemble.md)
- [An observed perimeter lay beside its place](bug-perimeter-beside-its-place.md)
- [Plausible values were taken for a unit](bug-plausible-values-gave-units.md)
- [Rain under another heading was lost](bug-rain-under-another-heading.md)
- [A refusal's advice made the weather an hour early](bug-repeated-hour-advice.md)
- [A reset of the rain gauge passed for evaporation](bug-reset-passes-for-evaporation.md)
- [Restarts from a perimeter froze a slow fire](bug-restarts-freeze-a-slow-fire.md)
- [A roadside ignition started no fire](bug-roadside-ignition.md)
- [A netCDF that was cut short a little was read with zeros](bug-short-netcdf-reads-zeros.md)
- [Three slips are still taken at their word](bug-slips-without-a-sign.md)
- [A sliver widened every ring](bug-sliver-widens-rings.md)
- [A strip of fire beside a road lit nothing](bug-slop-over-lights-nothing.md)
- [Smoke depends on the tick (open)](bug-smoke-depends-on-the-tick.md)
- [Smoke ignored the wind's height](bug-smoke-ignores-wind-height.md)
- [Sound shapefiles were refused](bug-sound-shapefiles-refused.md)
- [Sound weather was refused by its name](bug-sound-weather-refused.md)
- [A forecast that had run out was used](bug-stale-forecast.md)
- [A strong wind that turned far burnt too little](bug-turned-wind-burns-too-little.md)
- [A forecast's valid date was ignored](bug-valid-date-ignored.md)
- [Rows of weather vanished as remarks](bug-weather-rows-vanish.md)
- [A wide landscape turned the wind](bug-wide-landscape-turns-the-wind.md)
- [Winds at 10 m were taken for those at 20 ft](bug-wind-height-ignored.md)
- [Winds from wgrib2 were read as at 20 ft](bug-wind-levels-ignored.md)
- [Winds' names and heights were misread](bug-wind-names-misread.md)
- [WindNinja's station files were refused](bug-windninja-station-refused.md)
- [A zip's shapes were passed over](bug-zip-hides-shapes.md)

## Later: live inputs, models and memory

- [A burst of small inputs got 503](bug-burst-of-inputs-times-out.md)
- [`check` missed a read over seven rows beyond the rim](bug-check-misses-far-rows.md)
- [One tile's millions of messages took a worker beyond its memory](bug-crowded-tile-outside-the-budget.md)
- [Nothing checked a model's description](bug-description-is-not-checked.md)
- [An input whose trial failed was accepted, and one whose trial crashed killed every leader](bug-failed-trial-of-an-input.md)
- [`--from` refused a nearly full run's own inputs](bug-full-log-refused-with-its-snapshot.md)
- [A run that had halted for memory answered no query](bug-full-run-answers-no-query.md)
- [A run that fitted was halted on a trend that had ended](bug-halt-on-a-stale-trend.md)
- [Two heavy tiles halted a run that had room for both](bug-heavy-tiles-could-not-be-parted.md)
- [A file of inputs from PowerShell was "not valid JSON"](bug-inputs-with-a-byte-order-mark.md)
- [Oversized input holds up others](bug-oversized-input-holds-up-others.md)
- [A large input without a token never saw its 401](bug-large-body-misses-its-401.md)
- [A large memo took a worker beyond its memory limit](bug-large-memo-breaks-the-memory-limit.md)
- [Acknowledged inputs left the list while a save awaited its third copy](bug-late-third-copy-hides-inputs.md)
- [A thread of the model's library let Ctrl-C kill the run unsaved](bug-library-thread-takes-the-signal.md)
- [A live input was vetted after the inputs of later ticks](bug-live-input-vetted-after-planned-ones.md)
- [An input whose memo could not fit was accepted](bug-memo-of-an-input-not-weighed.md)
- [An observation of the present fire was refused for room](bug-observation-of-the-same-fire.md)
- [A refused input could be applied after 16,384 later refusals](bug-old-refusal-forgotten.md)
- [A branch refused its snapshot's own inputs](bug-own-inputs-refused.md)
- [A query ended the run if the model's `paint` threw](bug-painting-ends-the-run.md)
- [Raising `ticks` reached an input that was never weighed](bug-raised-ticks-reach-an-unweighed-input.md)
- [A refused observation kept the room of its parts](bug-refused-observation-keeps-its-parts.md)
- [A large observation never got through a slow link](bug-rehearsal-on-a-slow-link.md)
- [Two inputs of one tick ended the run for good](bug-second-input-of-a-tick-untried.md)
- [A sound input got 503 for minutes on a busy host](bug-sound-input-on-a-busy-host.md)
- [A speckled perimeter held up all large inputs](bug-speckled-perimeter.md)
- [A stopping gateway refused a good input](bug-stopping-gateway-refuses.md)
- [A trial that never ended shut out every later input](bug-trial-never-ends.md)
- [`reference` and a run took an unsorted file of inputs in different orders](bug-unsorted-inputs-differ.md)
- [A full run answered no query after a restart](bug-full-run-loads-nothing.md)

## Later: gateways, clients and access

- [Gateways that answered said that they were not ready](bug-answering-gateway-is-not-ready.md)
- [A gateway that was cut off kept the alert Unprotected from firing](bug-cut-off-gateway-hides-an-alert.md)
- [Failing over crowded out a slow upload](bug-failover-crowds-out-an-upload.md)
- [A flood shut out others who shared its address](bug-floods-shut-others-out.md)
- [Cells crossed the loopback unencrypted](bug-local-links-in-the-clear.md)
- [On a small screen the card covered its pin](bug-map-card-covers-pin.md)
- [A double click on a button moved the map's pin](bug-map-double-click.md)
- [The map's download disagreed with its headline](bug-map-download.md)
- [The map's warning about the edge was wrong both ways](bug-map-edge-warning.md)
- [The map's perimeter lit unburnt cells](bug-map-perimeter-grows.md)
- [A pinned place kept its error on a run at rest](bug-map-pin-stays-failed.md)
- [The map hid a queued wind](bug-map-queued-wind.md)
- [The map stayed with a gateway that was cut off](bug-map-stays-with-a-cut-off-gateway.md)
- [`/openapi.json` lacked two members of the status](bug-openapi-lacks-members.md)
- [Other users read a run's snapshots, scenario and logs](bug-others-read-snapshots.md)
- [A query for one place copied the history of all in its tile](bug-place-queries-copy-the-diary.md)
- [The Python client failed on some users' models](bug-python-assumes-the-wildfires-shape.md)
- [Python could not follow a branch from tick 0](bug-python-cannot-follow-a-branch.md)
- [After a failover, Python retried a wrong request for a minute](bug-python-disbelieves-a-learnt-gateway.md)
- [Python's `ticks()` went on following a dead stream](bug-python-follows-a-dead-stream.md)
- [Python stuck to a gateway that it could not trust](bug-python-sticks-to-an-untrusted-gateway.md)
- [Python's `ticks()` ended in silence at too low a `--ticks`](bug-python-ticks-end-too-soon.md)
- [One reader of small windows slowed a run on two cores](bug-reader-takes-the-workers-cores.md)
- [A gateway that could answer no wide window said that it was ready](bug-ready-gateway-answers-nothing.md)
- [A run at rest was ready without its workers](bug-ready-without-workers.md)
- [One recorder locked out every map](bug-recorder-locks-out-maps.md)
- [`Refused` hung a process pool](bug-refused-hangs-a-pool.md)
- [The status had a `runnable_tick` below its `tick`](bug-runnable-tick-below-the-tick.md)
- [Unread refusals filled a gateway](bug-unread-refusals-fill-a-gateway.md)
- [`/readyz` and a halted run](bug-readiness-of-a-halted-run.md)
- [The map said what was not so](bug-map-misstates-earlier-times.md)

## Later: orders, endings, snapshots and branches

- [A branch stopped the old run's snapshots, and no failed snapshot showed](bug-branch-stops-snapshots.md)
- [`snapshot --stores` calls folders complete that are all equally old](bug-equally-old-folders.md)
- [`final` kept the old `ticks` of a run that was made longer at rest](bug-final-keeps-old-ticks.md)
- [After SIGTERM to every node, `final` was older than the saved tick](bug-final-lacks-the-saved-tick.md)
- [`final` led to a damaged snapshot](bug-final-links-a-damaged-snapshot.md)
- [A failed final snapshot passed in silence beside another run's](bug-final-of-another-run-counts.md)
- [`final` outlived an acknowledged input](bug-final-outlives-an-input.md)
- [`final` reused a snapshot with an old pause and fewer refusals](bug-final-reuses-an-older-snapshot.md)
- [`final` was set after an input that it lacked](bug-final-set-after-an-input.md)
- [SIGTERM after `stop` left no final snapshot](bug-sigterm-after-stop.md)
- [A `final` that was behind stayed, if the run had no link of its own](bug-final-without-its-twin-stays.md)
- [An interrupt that arrived twice cancelled the final snapshot](bug-interrupt-arrives-twice.md)
- [A snapshot that was run again was of an older tick](bug-interrupted-snapshot-keeps-an-old-tick.md)
- [Leaving cluster awaits a cut worker](bug-leaving-cluster-awaits-a-cut-worker.md)
- [A machine that joined undid the end of a run](bug-joining-machine-undoes-the-end.md)
- [A gateway's old alarm ended a sound run for good](bug-late-alarm-ends-a-sound-run.md)
- [A late order passed if it named the present intent](bug-late-order-with-the-same-intent.md)
- [Spot machines waited for a snapshot that nobody wrote](bug-leavers-await-a-snapshot.md)
- [A moved copy of a run wrote its snapshots into the original](bug-moved-copy-writes-into-the-original.md)
- [A Slurm job with zones failed when it moved](bug-moved-job-repeats-its-zones.md)
- [A moved run dropped its raised ticks](bug-moved-run-drops-ticks.md)
- [A moved run applied a retried input twice](bug-moved-run-forgets-keys.md)
- [A moved run forgot its pause](bug-moved-run-forgets-pause.md)
- [A run that Slurm moved lost its settings and its authority](bug-moved-run-loses-its-settings.md)
- [A confirmed pause was missing from `final`](bug-order-after-the-final-snapshot.md)
- [`resume` was refused for a pause that came before it](bug-order-refused-for-an-earlier-one.md)
- [A feed of inputs kept a finished run from ending](bug-refused-inputs-starve-final.md)
- [A repartition was done twice after a takeover](bug-repartition-done-twice.md)
- [An accepted repartition was lost if the next leader rolled back](bug-repartition-voided-by-the-next-leader.md)
- [`up --from snapshots/final --snapshots snapshots` could not be given again](bug-restored-run-does-not-resume.md)
- [A resume was confirmed while nodes were exiting for the stop before it](bug-resume-loses-a-node.md)
- [A second stop was taken for the first](bug-second-stop-taken-for-the-first.md)
- [A snapshot over a slow link lost its checkpoint](bug-slow-snapshot-loses-its-checkpoint.md)
- [A stale `final` outlived a restart](bug-stale-final.md)
- [`up --from snapshots/final` resumed a folder whose run had gone on elsewhere](bug-stale-folder-resumed.md)
- [A starting branch served an empty input log](bug-starting-branch-has-no-inputs.md)
- [A pause or a stop of a starting branch named no tick](bug-starting-branch-names-no-tick.md)
- [After an alarm, a stop ended no node](bug-stop-after-an-alarm.md)
- [A stop never ended a run whose model crashes](bug-stop-hung-on-a-crashing-model.md)
- [SIGTERM ended a run with a crashing model before a published tick](bug-sigterm-gives-up-a-published-tick.md)
- [One `stop --keep-pause` was obeyed twice](bug-stop-that-keeps-a-pause-obeyed-twice.md)
- [A branch that was stopped before its first tick waited for a snapshot in vain](bug-stopped-branch-has-no-snapshot.md)
- [Under systemd, a stopped run resumed if its last snapshot failed](bug-systemd-resumes-a-stopped-run.md)
- [A node exited with 3 beside a sound `final`](bug-undone-stop-exits-badly.md)
- [`up` exited although its run had been resumed](bug-up-exits-on-a-resumed-run.md)
- [A branch halted for good if its first tick was late](bug-late-branch-halts.md)
- [An amendment dropped another line than was meant](bug-amend-dropped-another-line.md)
- [After a crash, an amendment let clients keep ticks that the new run changed](bug-amendment-forgot-published-ticks.md)

## Later: builds and upgrades

- [A forced branch claimed one build](bug-branch-claims-one-build.md)
- [A paused run that was forced could not start from its snapshot](bug-forced-pause-cannot-move.md)
- [A forced upgrade halted a run that had unsaved ticks](bug-forced-upgrade-halts.md)
- [After an upgrade, the retry of a large input was refused](bug-retry-refused-after-an-upgrade.md)
- [An upgrade that was given up left a stale `final-RUN`](bug-going-back-leaves-a-stale-final.md)
- [Replay across a forced upgrade](bug-replay-across-a-forced-upgrade.md)
- [A library could be swapped without changing the build](bug-libraries-swapped-unseen.md)
- [Converting an old run took a minority of etcd for a majority](bug-old-members-counted-twice.md)
- [Open streams missed the ticks that a forced build computed anew](bug-open-streams-miss-recomputed-ticks.md)
- [A past tick of another model was continued unchecked](bug-past-tick-of-another-build.md)
- [A patched executable passed for the same build](bug-patched-executable-unseen.md)
- [A refused upgrade wrote a base that the old build could not read](bug-refused-upgrade-archives.md)
- [A store that was retired before an upgrade kept the old build out](bug-retirement-locks-out-the-old-build.md)
- [A branch that an older `init` set up went on unchecked](bug-unstarted-branch-goes-unchecked.md)
- [A refused upgrade locked the old build out of a run that had been founded again](bug-word-converts-an-old-run.md)

## Later: saving, the stores and etcd

- [A checkpoint that could not finish blocked every drain](bug-checkpoint-blocks-drains.md)
- [A checkpoint was logged as neither saved nor abandoned](bug-checkpoint-neither-saved-nor-abandoned.md)
- [Copies stayed in one zone](bug-copies-stay-in-one-zone.md)
- [One bit in a file that was no longer needed stopped a run](bug-damaged-beginning.md)
- [A damaged member of etcd gave up its data three times](bug-damaged-member-turns-back.md)
- [A machine that died as a learner kept every other member out](bug-dead-learner.md)
- [Five stores saved on two copies once one had been away for 20 s](bug-five-stores-save-on-two.md)
- [One store that kept crashing stopped all saving](bug-flapping-store-stops-saving.md)
- [A minority of full disks stopped a cluster of 16 stores for 20 s](bug-full-disks-stop-a-large-cluster.md)
- [A cluster that had grown to five stores could save on two](bug-grown-cluster-saves-on-two.md)
- [The next checkpoint cut the last copies short](bug-last-copies-cut-short.md)
- [A learner that hung at its start kept itself and another member out](bug-learner-hangs-before-its-log.md)
- [`verify` took a log that was cut between two records for one that is behind](bug-log-cut-between-records.md)
- [Copies that had moved were never deleted](bug-moved-copies-stay.md)
- [No store kept the imported landscape](bug-no-store-keeps-the-landscape.md)
- [After a drain left two stores, the loss of one had no way out](bug-one-of-two-witnesses-lost.md)
- [The manual's own etcd delayed ticks, and a refused login had no reason](bug-own-etcd-settings.md)
- [One refusal restarted an upload several times (K75)](bug-refused-upload-restarts.md)
- [A run resumed from a saved tick that its alarm doubted](bug-resumed-from-a-doubted-tick.md)
- [Every tool handed on a saved tick that an alarm doubted](bug-doubted-tick-is-handed-on.md)
- [A withdrawal hid a forced upgrade from a branch](bug-withdrawal-hid-a-forced-upgrade.md)
- [A reboot hid a gateway's wrong tick](bug-reboot-hides-a-wrong-tick.md)
- [`forget` could not forget a retired store](bug-retired-store-not-forgotten.md)
- [Rot in a machine's number kept unlisted machines out](bug-rot-in-a-machines-number.md)
- [Every checkpoint went to the same three stores](bug-same-three-stores.md)
- [`save` was confirmed with chunks on one disk](bug-save-confirmed-on-one-copy.md)
- [A tick was saved on disks that were gone](bug-saved-on-disks-that-are-gone.md)
- [Two lost disks of five could lose the saved tick](bug-saved-on-two-disks.md)
- [Three stores gave up a third copy that was still arriving](bug-third-copy-given-up.md)
- [A damaged chunk stayed unnoticed for minutes among many small files](bug-scrub-of-many-small-files.md)
- [Sound stores were blamed after a crash](bug-sound-stores-blamed.md)
- [`stop` was confirmed while a chunk had no copy](bug-stop-without-a-copy.md)
- [A running store never mended its copy of the scenario](bug-store-never-mends-its-scenario.md)
- [A damaged `scenario-ticks` passed `verify`, and the rescued run ended early](bug-stores-ticks-unchecked.md)
- [A store that fetched nothing held up a save](bug-third-store-holds-up-a-save.md)
- [A checkpoint that was never announced halted the run](../bug-unannounced-tick-halts.md)
- [The witness of a resting run was never checked](bug-unscrubbed-witness.md)
- [The packaged timer could verify nothing](bug-verify-needs-a-temporary-folder.md)
- [`verify` skipped files that a restart reads](bug-verify-skips-small-files.md)
- [`verify` called damaged inputs sound](bug-verify-skips-pieces.md)
- [A run waits for its operator after half of its stores have gone](bug-half-of-the-stores-gone.md)

## Later: slow links, lost machines and replicas

- [A frozen helper held up a rebuild until it was dead (K70)](bug-frozen-helper-holds-up-a-rebuild.md)
- [The hundredth machine number stalled a small cluster](bug-hundredth-machine-stalls-the-run.md)
- [Machines whose names had only IPv6 addresses never started](bug-ipv6-names.md)
- [A joined machine is not followed to a new address](bug-joiner-keeps-its-old-address.md)
- [Drain beside a cut path](bug-drain-beside-a-cut-path.md)
- [A run that was behind waited for two replicas to be dropped (K85)](bug-late-run-waits-for-a-drop.md)
- [Late ticks: which have a mistake behind them (open)](bug-late-ticks-behind-thin-links.md)
- [A load over a slow link was sent many times, or never ended (K65)](bug-load-floods-its-own-link.md)
- [One loss just after drains cost a rollback (144)](bug-loss-after-drains-rolls-back.md)
- [A new leader set the pace back, and the ticks stood still for seconds](bug-new-leader-resets-the-pace.md)
- [Waits alone blamed the wrong end, or one slow link of two (K34, K35)](bug-one-slow-link-hides-another.md)
- [A short outage between all workers evicted sound ones](bug-outage-between-all-workers-evicts.md)
- [The run kept resting to pair with a worker that could not load (K68)](bug-pairing-with-a-worker-that-cannot-load.md)
- [Pairs were split after a pause](bug-pause-counts-as-doubt.md)
- [A rebuild was not tried on half-empty workers, and nothing said why](bug-rebuild-ignored-the-heirs-room.md)
- [A sound replica was evicted for its senders' slow links (K74)](bug-replica-evicted-for-its-senders.md)
- [A gateway's restart hid a wrong tick from every alarm](../bug-restart-hides-a-wrong-tick.md)
- [A name's second address was never tried if the first was silent](bug-second-address.md)
- [A very slow link and a death stopped the saving for minutes](bug-slow-crew-member-stops-saving.md)
- [A spare behind a slow link was never named, and was the next heir (K66)](bug-slow-spare-is-the-next-heir.md)
- [A sound spare was evicted, and a slow one acquitted](bug-spare-judged-by-one-other-test.md)
- [A writer that could not reach the stores was taken to be only slow (K67)](bug-stuck-writer-passes-for-slow.md)
- [A worker that always answered just in time held up a tick for 21 s (K62, K74)](bug-stuttering-worker-is-never-replaced.md)
- [A thawed aggregator showed a new leader a dead worker (K69)](bug-thawed-aggregator.md)
- [Machines whose names nobody could resolve got shards, and queries failed](bug-unknown-names-get-shards.md)
- [A move delays an eviction](bug-move-delays-an-eviction.md)
- [A load crossed a slow link up to three times](bug-load-crosses-a-slow-link-thrice.md)
- [Three small ways in which a slow link misled the leader](bug-three-judges-misled.md)
- [A sound machine that had lagged stayed out for as long as its host was busy](bug-laggard-fails-its-probes-on-a-busy-host.md)
- [A few preemptions took all of a worker's tiles](bug-preemption-empties-a-worker.md)

## Found at 3dd28d8b, and fixed

- [The map showed what was not so, around undoing and what-ifs](bug-map-showed-what-was-not-so.md)
- [The package's example lacked its weather](bug-packaged-example-lacked-its-weather.md)
- [`.ci/run` slept through SIGTERM](bug-ci-slept-through-a-signal.md)
- [The map showed an order as refused while a slow gateway carried it out](bug-map-gives-up-on-a-slow-gateway.md)
- [Kept checkpoints stopped the saving for good](bug-kept-checkpoints-fill-the-disks.md)
- [The fault tests called right ticks wrong](bug-recorder-forgot-an-input-in-flight.md)
- [A tick was saved on two disks while a third could take it](bug-saved-on-two-beside-an-idle-store.md)
- [`final` led to a run that had been amended, or had gone on](bug-final-led-to-the-unamended-run.md)
- [A finished run lost its saved tick after a change of `lasting`](bug-finished-run-ignores-its-new-lasting.md)
- [A forecast's Python escaped the bound on memory](bug-forecasts-children-escape-its-bound.md)
- [Every local user could read a superseded run](bug-superseded-run-was-open-to-all.md)
- [A branch that had stored nothing passed for a new run](bug-unfounded-branch-passed-for-a-new-run.md)
- [An uploaded `crs` made a gateway read a file](bug-uploaded-crs-names-a-file.md)
- [A mean whose bounds had units of their own blew a period late](bug-bounds-in-their-own-units.md)
- [Deleting `superseded/` after a crash stranded the run](bug-deleted-superseded-stranded-the-run.md)
- [Kept checkpoints made an amendment fail for lack of room](bug-kept-checkpoints-failed-an-amendment.md)
- [After an amendment, `latest` went back for ten minutes](bug-latest-went-back.md)
- [A lead beside a dated tag was ignored](bug-lead-beside-a-dated-tag.md)
- [Looking at a finished run removed its `final`](bug-looking-removed-final.md)
- [`amend --stores` took the stores of a live run](bug-amend-takes-live-stores.md)
- [One damaged spare checkpoint kept an amended run from beginning](bug-damaged-past-bars-the-founding.md)
- [A failed folder of snapshots barred every start, and named no way out](bug-failed-snapshots-folder-bars-the-start.md)
- [An amendment hid an alarm](bug-amendment-hides-an-alarm.md)
- [`snapshot --stores` handed on a tick that an old alarm doubted](bug-rescue-ignores-an-old-alarm.md)
- [A rescue from an earlier release's stores lacked the refusals in silence](bug-old-stores-lack-refusals.md)
- [A refused launch closed the folder that it named](bug-refused-launch-closed-a-folder.md)
- [The same command was taken for another beginning](bug-same-command-was-another-beginning.md)
- [A wind with time bounds blew one period early](bug-bounds-made-a-moment-a-mean.md)
- [The drop of an earlier release's table could not be undone](bug-dropped-table-could-not-return.md)
- [A machine that had been frozen got a needless greeting](bug-needless-third-greeting.md)
- [A stop left a large input's parts in the log](bug-stop-among-the-parts.md)
- [The sent log's arenas took a worker past its memory limit](bug-arenas-pass-the-memory-limit.md)
- [A restarted worker was sent the whole input log three times](bug-image-for-a-dead-worker.md)
- [A save stalled itself after a hurry, and a sound worker was blamed](bug-save-rests-after-a-hurry.md)
- [A frozen machine got copies through up to seven relays](bug-too-many-relays-to-a-frozen-machine.md)
- [An added input skipped the trial of a live one](bug-added-input-skipped-its-trial.md)
- [An amended run changed ticks that it vouched for](bug-amended-run-changed-ticks-that-it-vouched-for.md)
- [An amended run forgot refusals and the pause](bug-amended-run-forgot-refusals.md)
- [After a crash, an amended run answered from earlier ticks](bug-amended-run-went-back-after-a-crash.md)
- [An amendment could not move its snapshot to another disk](bug-amendment-across-disks.md)
- [An amendment cut off an upgraded run's past](bug-amendment-cut-off-the-past.md)
- [An amendment forgot a stop, a scale or a drain](bug-amendment-forgot-orders.md)
- [An amendment changed the order of a tick's inputs](bug-amendment-reordered-a-tick.md)
- [Amendments put off every automatic snapshot](bug-amendments-put-off-snapshots.md)
- [A branch mistook which inputs were pending](bug-branch-mistook-which-inputs-were-pending.md)
- [A damaged `begun` made a `node` exit](bug-damaged-begun-mark.md)
- [An empty disk and a restored volume confirmed an old log](bug-empty-disk-confirms-a-restored-volume.md)
- [A leader that woke from a pause let an empty store confirm an old log](bug-paused-leader-fills-an-empty-store.md)
- [Empty stores confirmed a log that had gone back to its first entries](bug-first-entries-needed-no-witness.md)
- [A member of etcd stayed out for a minute after a first start that was cut short](bug-founder-kept-an-outdated-token.md)
- [Inherited inputs weighed more](bug-inherited-inputs-weighed-more.md)
- [A moved cluster lost its zones and its etcd's credentials](bug-moved-cluster-lost-its-zones.md)
- [A coordinator that had just started gave up a sound checkpoint](bug-new-coordinator-gave-up-a-checkpoint.md)
- [A run began again at tick 0 while its last old machine was booting](bug-new-run-beside-one-late-store.md)
- [A run began again at tick 0 while the machines that had joined it were booting](bug-new-run-beside-lasting-joiners.md)
- [A reader of an amended run skipped ticks](bug-reader-of-an-amended-run-skipped-ticks.md)
- [A resumed what-if ignored other weather](bug-resumed-what-if-ignored-weather.md)
- [A retirement lowered the quorum before anybody had witnessed it](bug-retirement-lowered-the-quorum.md)
- [`forget` could go unanswered while the witnesses were changing](bug-forget-at-a-quorum-of-none.md)
- [A store seemed to remove an archive that was still needed](bug-surplus-copy-wanted-again.md)
- [A refusal advised a setting that a begun run cannot change](bug-advice-that-a-begun-run-cannot-follow.md)
- [A corrected large input got the old one's refusal](bug-corrected-input-kept-its-refusal.md)
- [An observation was weighed against too little of the fire](bug-erasure-weighed-against-too-little.md)
- [`export` removed a user's own `forecast.json`](bug-export-removes-a-users-forecast-json.md)
- [An ensemble's `--fields` forgot what a field is](bug-fields-forget-what-they-are.md)
- [A forecast counted its hours from a past tick](bug-forecast-from-the-past.md)
- [Documented forms were read on one route only](bug-forms-read-on-one-route-only.md)
- [The index of another GRIB was trusted](bug-index-beside-a-grib-is-trusted.md)
- [Joined GRIBs were all laid on the first one's grid](bug-joined-gribs-share-the-first-grid.md)
- [Kubernetes undid a stop](bug-kubernetes-undid-a-stop.md)
- [A restart of all the pods lifted a stop](bug-restarted-pods-lifted-a-stop.md)
- [A large input on a slow link deposed one leader after another](bug-large-input-deposes-leaders.md)
- [Lifted spread factors limited the live wind for good](bug-lifted-factors-limit-the-wind.md)
- [A mean wind blew one period late](bug-mean-wind-blows-a-period-late.md)
- [A station's new table forgot the rain](bug-new-table-forgets-the-rain.md)
- [New weather's dates were judged by the start, or not at all](bug-new-weather-is-dated-by-the-start.md)
- [New weather took the first file's wind height](bug-new-weather-takes-the-old-height.md)
- [A cluster that was too small did not say how many cores it needed](bug-no-cores-needed.md)
- [Winds were turned by the wrong north](bug-norths-of-gribs-and-rotated-poles.md)
- [An old lapse was told as the weather's end](bug-old-lapse-told-as-the-end.md)
- [One wrong clock ran the fire an hour on](bug-one-wrong-clock.md)
- [One wrong clock of three ran the fire an hour on while the other workers were silent](bug-wrong-clock-beside-silent-workers.md)
- [A new leader went back to a clock that had long been corrected](bug-standby-missed-a-clocks-correction.md)
- [A run that waited for its start said that it was stalled](bug-stalled-before-the-start.md)
- [`--places` took what a scenario refuses](bug-places-had-a-second-reader.md)
- [A job that Slurm preempted with a grace time was never requeued](bug-preempted-job-is-not-requeued.md)
- [Python's `send_weather` and `forecast` reached another run](bug-python-reaches-another-run.md)
- [A resumed run published all the ticks of its pause at once](bug-resume-races-through-the-pause.md)
- [The retry of a refused large input left its parts in the log](bug-retry-skipped-the-rehearsal.md)
- [`saved_age_s` was wrong in a sixth of all readings](bug-saved-age-is-wrong.md)
- [One stalled path cost a tick two waits](bug-stalled-path-cost-two-waits.md)
- [A raster's lead, or a date in its labels, was ignored](bug-stated-times-of-rasters-were-ignored.md)
- [The status had another tick's figures](bug-status-mixes-ticks.md)
- [Steady new weather in radians blew from the north](bug-steady-news-in-radians.md)
- [Ticks came seconds early after a rollback or a restart](bug-ticks-early-after-a-rollback.md)
- [`--weather` dropped updates that it did not cover](bug-trial-weather-drops-updates.md)
- [A tunnel was a barrier, and a timed feature's radius was passed over](bug-tunnels-and-unread-radii.md)
- [What was not known yet passed for a figure](bug-unknown-passes-for-known.md)
- [`/v1/weather` left out the planned inputs](bug-weather-route-without-planned-inputs.md)
- [A what-if acted late, was overruled, or was dropped](bug-what-if-bound-wrongly.md)
- [A large input was sent a third time](bug-large-input-sent-three-times.md)
- [A new leader gave its model every input before it sealed a tick](bug-new-leader-adds-every-input.md)
- [An observation waited beyond its 8 s](bug-observation-waits-twice.md)
- [An input that crashed a model with threads took the leader with it](bug-trial-without-a-copy.md)
- [An etcd 3.4 with a configuration file never answered, and nothing said why](bug-etcd-without-its-gateway.md)
- [A checkpoint could be announced by the entry that dropped it](bug-announced-checkpoint-is-displaced.md)
- [The first line of a station's new table did not reach the fuel](bug-first-line-of-a-new-table-is-lost.md)
- [Starved coordinators took the lead from each other without end](bug-starved-coordinators-take-turns.md)
- [Three times and a height were misread in silence](bug-times-and-heights-misread.md)
- [A wind outran the tick once the weather before it had changed](bug-weather-outruns-the-tick-after-a-change.md)
- [An amendment vouched for ticks that an alarm had withdrawn](bug-amendment-vouches-for-withdrawn-ticks.md)
- [A road whose `tunnel` was "NA" stopped no fire](bug-empty-cell-makes-a-tunnel.md)
- [A forced upgrade left `first_changed_tick` as it was](bug-forced-upgrade-keeps-first-changed-tick.md)
- [The map kept ordering forecasts from a gateway that was cut off](bug-forecast-from-a-cut-off-gateway.md)
- [A save just after a stop left nodes up for good](bug-save-takes-back-the-end.md)
- [A time that was only in a raster's name was passed over](bug-time-only-in-a-files-name.md)
- [A wrong record stranded a run with one replica](bug-wrong-record-strands-one-replica.md)
- [A long run leaves no final snapshot](bug-final-snapshot-grows-with-age.md)
- [A join asks etcd once for each earlier guest](bug-join-scans-every-guest.md)
- [`up` keeps the ports of drained workers](bug-up-keeps-drained-ports.md)
- [Ctrl-C during a rebuild does not try to save](bug-ctrl-c-during-a-rebuild.md)
- [A first signal during the last snapshot costs `final`](bug-signal-during-the-last-snapshot.md)
- [A repartition before the upgrade bars the way back](bug-repartition-bars-the-way-back.md)
- [A gateway that was cut from one worker was not ready, though it answered some windows](bug-readiness-beside-a-cut-path.md)

## Rebuilds

- [Rebuilds became rollbacks for reasons that were no faults](bug-rollbacks-that-no-limit-listed.md)
- [A rebuild gave up the checkpoint that was under way](bug-rebuild-voids-the-checkpoint.md)
- [Live workers were rebuilt on symptoms alone](bug-live-workers-rebuilt-on-symptoms.md)
- [A cut path within a crew was found only when its link broke](bug-cut-path-in-a-crew.md)
- [After a forced upgrade, a late alarm deleted every sound snapshot](bug-alarm-deletes-sound-snapshots.md)
- [An observation erased most of a fire while the run was catching up with the clock](bug-observation-weighed-against-the-past.md)
- [A power cut in a new run's first moments halted it for good](bug-one-listed-store-halts-a-new-run.md)
- [Some dates of a weather raster were passed over](bug-labels-that-are-passed-over.md)
- [Recovery refuses a grid that the same workers have just held](bug-recovery-refuses-a-grid-that-fitted.md)
- [Loading is outside the memory budget](bug-loading-is-outside-the-budget.md)
- [A large tile takes its worker over the limit](bug-large-tile-breaks-the-limit.md)
- [One copyset takes a writer's whole part](bug-one-copyset-takes-a-whole-part.md)
- [A lost archive ends every later snapshot](bug-lost-archive-ends-every-snapshot.md)
- [Kept messages that filled their room ordered no save](bug-filling-logs-order-no-save.md)
- [A rebuild gave up while it waited for a tick to be due](bug-rebuild-gives-up-before-a-tick-is-due.md)
- [A rebuild was tried four times from a checkpoint that had lost a chunk](bug-rebuild-retries-without-its-chunk.md)
- [A crew mixed two checkpoints of one tick](bug-crew-mixes-two-checkpoints.md)
- [A lone replica's wrong tick was saved, and its snapshot passed `verify`](bug-lone-replicas-tick-is-saved.md)

## Found at 3dd28d8b, and open

- [A machine whose host takes its cores keeps its share](bug-robbed-machine-keeps-its-share.md)
- [Lesser finds at 3dd28d8b](bug-lesser-finds-at-3dd28d8b.md)
- [A writer of snapshots that is cut off or frozen costs `final`](bug-stuck-writer-keeps-the-lock.md)

## Later: the tests themselves

- [Expected failures accepted any failure](bug-expected-failures-accept-anything.md)
- [A trial took a new process for a dead one](bug-trial-takes-a-fork-for-a-death.md)
- [The trial of mending failed on a crowded host](bug-mending-trial-expects-old-names.md)
- [A trial took the old alarm for a new one while etcd was slow to start](bug-old-alarm-in-a-slow-start.md)
- [A planted bug escaped its scenario](bug-planted-relief-bug-escapes.md)
- [The simulator's scrub of etcd stopped for good](bug-simulated-scrub-stops.md)
- [A trial with two replicas failed on a crowded host](bug-starved-trial-loses-its-pairs.md)
- [The fire of the trial with a tight memory limit just fitted](bug-tight-memory-trial-just-fitted.md)
- [A failed trial's record could not tell a wrong tick from a missing input](bug-unclosed-record-excuses-wrong-ticks.md)
- [A trial waited for copies of an archive that nobody needs](bug-trial-awaited-an-unlisted-archive.md)
- [A full worker passed the least memory limit by 1 MiB](bug-program-pages-fill-the-least-limit.md)
- [A trial mended its own rot](bug-trial-mends-its-own-rot.md)
