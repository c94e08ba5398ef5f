# What keeps each promise

[The guarantees](../docs/guarantees.md) give the promises alone. These are the manual's tables at 06e14771, with the mechanism and the
tests of each, and its full list of what is not promised. *Checkers* are those of [the simulator](../tests/simulation/README.md).

## Answers

| promise | kept by | checked by |
| --- | --- | --- |
| **Every published tick is a single machine's**, bit for bit, whatever moved or crashed. | A tick is a function of the scenario and the input log alone, and is run only once etcd has sealed it. Messages are ordered by their content, and totals are integer sums. | checkers `state` and `sealed`; `test_golden.py`, against totals from another implementation; `test_life.py`, against Golly; `test_awkward.py` |
| **A message sent in tick t is applied exactly once, in t+1, by the owner in t+1.** | The sender already knows the next table. Frames are numbered, sent again after a break, and dropped if repeated. A tick is published only if the messages applied have the count and hash of those sent, and it began with the tiles that the last ended with. | `exactly-once`; spin; the ledger of every record in the cluster tests |
| **Every key has one owner.** A deposed leader changes nothing. | Each entry of the log is a compare-and-swap on its head, and is told to nobody before etcd has it. A tick's reports must cover the keys exactly once. No lease or clock is involved. | `ownership`, `fencing`; spin |
| **A tick that is published again is the same**, and is marked `replay`. | An input keeps its tick for ever, and a new one is bound beyond any tick that may have been published. Leader and gateways compare each replay with the original, and halt the run on a difference. | `replay`; spin; `test_recovery.py` |
| **A run changes builds only if the new one reproduces every published tick, or the operator forces it.** The run records which. | The log names the build in charge, and a leader of any other starts no generation and seals nothing. A check is refused while a published tick may lack its record. [A build](../docs/operating/upgrading.md#what-a-build-is) includes the model's shared libraries, and a job fails if they have changed since its process began. | `test_upgrades.py`; `test_libraries.py` |
| **A query sees one whole, published tick.** | It is bound to a tick before the owners leave it, and released when that tick is published in the same generation. | `whole-answer`; `test_windows.py` |
| **Answers never go back**, across rollbacks and a gateway's restarts. The stream has each tick once, in order. | After a rollback, queries wait until the run passes every tick that may have been published. A new gateway answers only once a leader has proved, by a write, that it still leads. `min_tick` carries this between gateways. | `in-order`; `test_http.py`; `test_recovery.py` |

## Data

| promise | kept by | checked by |
| --- | --- | --- |
| **Each chunk of a saved tick is on two of its three stores**, and a run resumes from it, after a power cut everywhere too. | A chunk counts once two of its three stores have synced it. The manifest is logged when all count, cover the keys, and add up to the published digest and ledger. A store that is away, failing or leaving stays listed for a chunk until three other machines hold it, or two if it is leaving and only two stay. A tick that has lost its copies is not confirmed, and is saved again if the workers hold it. | `saved`; `custody_test.cpp`; `test_removal.py`; spin; `test_recovery.py`; `test_verify.py` |
| **Machines that are not [lasting](../docs/operating/deploying.md#lasting-machines) may all vanish together**, and no saved tick or input is lost. A stopped or finished run needs none of them. | They are no witnesses, and at most one of them is among the three stores of a chunk. | `saved`; `custody_test.cpp`; `test_lasting_machines.py` |
| **An acknowledged input is never lost**, and a retry with its key is not applied twice. | It is acknowledged once it is in etcd and a quorum of the stores has synced its bytes and that position of the log. | `inputs`; `test_inputs.py`; transcript `230-stores-keep-inputs` |
| **The inputs and the saved tick outlive all of etcd's disks.** `snapshot --stores` exits 0 only with every acknowledged input, if fewer than half of the witnesses' folders are old. | A store witnesses a position only once it holds the inputs up to there, and the list of witnesses. A tick is called saved only once two stores hold its manifest. The command needs as many folders as a start from cold needs stores. | `inputs`; spin; `test_salvage.py` |
| **A branch equals `reference` from tick 0** with the same inputs, and a damaged snapshot is refused. | Every file of a snapshot has a checksum. Its tick becomes the new run's saved tick, and is checked as after any rollback. | `state` and `snapshot`, with `--branches`; `test_branches.py`, `test_snapshots.py`, `test_fault_salvage.py` |
| **A refused input is never applied**, by any attempt with its key. | The refusal is logged and witnessed before it is told. The log keeps at least the latest 16,384. | `inputs`; transcript `71-refused-input` |
| **Damage is found and repaired.** A failed write is never acknowledged. | Chunks and tiles carry hashes. Stores check their files in the background, past the page cache, and fetch what is damaged or missing. A chunk that is on fewer than three machines gets more homes, and a disk that fails for 20 s is done without. | `progress`; `custody_test.cpp`; `tests/unit/protocol/store/`; `disk_test.cpp` |
| **Imported data is that of the files as they are**, and damaged pages never replace sound ones. | An import lists the files that it read, and is run again when one changes. Every page is checked before the cache is used or copied, and again by the worker that gets it. | `test_imports.py` |
| **No process uses or changes a folder of another run**, or of another store or etcd member. | Each data folder names its run, scenario and role in two files and in the name of a third, and is locked while in use. A process that finds another name, or data without one, exits before it opens a link or a file. etcd's head and each store's witness also hold an id that is drawn when the run is founded. | `test_folders.py`; `test_identity.py`; `test_trusted_log.py` |
| **etcd going back is noticed, and halts the run, or does no harm.** | Stores witness the log. Nothing is sealed beyond a witnessed seal limit, or through an unwitnessed input, and clients hear of an input or a saved tick only once it is witnessed. A new leader takes every tick below the seal limit for published, but for those that the log says an overflow has prevented. It writes nothing, and gives gateways none of its log, until enough stores have answered its roll call to allow for a minority of old disks, and at least half of all are not empty. It must do so again when etcd has been silent for 2.5 s, or a store has started that may have an old disk. | `log-loss`; `simulate --log-loss`; spin; transcripts 55 to 57, 105 to 109 and 151 to 156 |
| **Damage to etcd's databases changes no answer.** The run reads around it while each value has one sound copy and a majority of the members has the head. Otherwise it halts and says why. | Hashes lead from the head, which has a checksum, to every value. A result counts only when a majority of the members gives it. Each member's supervisor checks it every 5 s, and has a damaged one rejoin from a sound one. | `rot`, and all the checkers under rot; `test_etcd_rot.py`; `tests/unit/protocol/etcd_damage_test.cpp` |
| **One old, empty or damaged disk of etcd's loses nothing**, and the run resumes by itself. | A disk that may be old votes only once the others have taken a write without it, or all the logs have been compared. A log is checked before its member starts, and one that is damaged counts as empty. A member that cannot serve lets another start, and gives up its vote only for data that is proved bad. Data in doubt is kept. | `test_etcd_members.py`; `test_etcd_votes.py`; `test_machines.py`; `test_restored_machine.py`; `test_forked_log.py`; `etcd_test.cpp` |

## Going on

| promise | kept by | checked by |
| --- | --- | --- |
| **Without a quorum, or across a partition, the run halts**, says why, and goes on by itself when that heals. | Nothing is sealed without etcd and a quorum of the stores, and nothing is published without every shard. | `progress`, `alarm` |
| **A run whose tick stands still says why**, in the `reason` of `/v1/status`, once the tick is about 3.5 s overdue. | Every heartbeat says what its worker is doing or waiting for. The leader reports the worker that has stepped least, or what the next seal is waiting for. A gateway that has been given no reason says by its own clock that the tick is overdue. | `explained`; `test_imports.py` |
| **One worker's bad links do not stop the saving.** | One that cannot reach the stores, though the leader or other workers can, hands over its tiles, and is tried again after 20 s, then twice as long each time. One that the leader hears only through others gets a standby to take over, or else is dropped. One that does not hear the leader, cannot load the saved tick or imported pages, loses its reports, or is cut from the other workers, is dropped after 25 s, and one that keeps falling silent must wait. One whose link is far too slow hands over its tiles, and is dropped if the saving is 36 s late, and later than a rollback would make it. If the rest cannot do without it, the status names it. | `progress` |
| **Only an overflow, or losing or dropping a shard's last replica, costs a rollback.** Losing any other role, a drain, a broken link or a stall under a second does not. | Coordinators keep nothing that etcd lacks. A worker is dead only after 2.5 s of silence. | `no-rollback`; `test_recovery.py`; `test_elastic.py`; `test_machines.py` |
| **Without faults, a move makes no tick take twice its budget**, given enough workers and the default cutover. | Moves go in slices that fit the links, and bulk bytes yield to ticks. | `on-time`, in simulated time; on real machines it is [measured](../docs/internals/benchmarking.md), never asserted |
| **No valid input deposes a leader**, and vetting one holds up no tick. | Only jobs run model code. An input that takes long to vet is bound to a later tick. | `leader-stays`, `on-time`; `test_input_limits.py` |
| **A worker stays within `--worker-memory`.** A full cluster saves, halts, and says how many workers it needs. | Room is reserved before a move is sealed, and for each live input before it is acknowledged. Mail is weighed where it lands. A worker makes no tile and no answer, and keeps or relays no mail, that it has no room for. Indexes count too. | `test_elastic.py`; `test_memory.py` |
| **What queries cost a tick is bounded.** A window that is too large is refused before it is copied. | Owners count before they copy. They use idle time, and start no capture once a tick that is due has waited for 15 ms. After large windows have delayed a tick, the gateway pauses them for seven times as long. | `tests/unit/protocol/pending_queries_test.cpp`; `test_windows.py`; `test_memory.py` |
| **Only the owner of a local run can read or write its etcd.** A web page or another user cannot. | Its client ports need a certificate that is new for each launch. That, the members' sockets and their data are in a folder that only the owner can enter. | `test_etcd_access.py` |
| **Only the owner of a local run, and root, can read it, command it or join it**, unless `--insecure` opens its gateway to the network. | Its links need the same certificate as its etcd. Its gateway asks the kernel which user made each connection. | `test_other_users.py`; `local_user_test.cpp` |
| **No other user can swap a run's folder, redirect its logs or take its locks.** | A path through a folder or a link that [another user controls](../docs/operating/security.md#whose-folders) is refused. Logs and locks are never opened through a link, and only the owner can open what is locked. | `test_own_folders.py` |
| **A stranger or a careless client locks out no other address**, and cannot exhaust a gateway's memory. | Unauthenticated connections are bounded in number, in bytes and in the processor time that they really take, on every port. etcd has no such limits, so it listens on private sockets, behind its `node` or `up`. A full table evicts from the address that holds the most. All unread answers count under one budget. Addresses whose queries wait are served at equal rates. [limits-and-timeouts.md](../docs/reference/limits-and-timeouts.md) has the limits. | `test_bounds.py`; `test_http_overload.py`; `test_strangers.py`; `admission_test.cpp` |
| **Strangers, and processes of another build or scenario, get nothing** and change nothing. | Mutual TLS and tokens off loopback; a hello on each link; bounds on every request. | `test_machines.py`; `test_http.py`; `links_test.cpp`; `make fuzz` |

The [known issues](../docs/known-issues.md) say where a promise is known to be broken. That the checkers can fail is shown by planting bugs: [the journal](simulator.md) has which caught each.

## Rebuilding

| promise | kept by | checked by |
| --- | --- | --- |
| **With `--recovery rebuild`, losing a worker costs no rollback** [if it has an heir and the logs are there](../docs/operating/sizing.md#rebuilding). A wrong suspicion costs no tick, and a rebuild never changes one. | The log names an heir only when its replay adds up to the recorded tick. Until then the live ticks know nothing of it. | `rebuild_test.cpp`; `simulate --rebuilds`; `rebuild.pml`; `test_fault_rebuilds.py` |

## Two replicas

| promise | kept by | checked by |
| --- | --- | --- |
| **Replicas are on different machines**, and in different zones if the cluster file names zones. | Only such workers are paired. Otherwise a shard has one replica, and counts as unprotected. | `Replicas.*` in the simulator |
| **Losing, freezing, cutting off or slowing one replica of any number of shards costs no rollback, and no tick of a paced run waits for it to be noticed.** | A tick is published on each shard's first report, and a replica covers for its late partner. | `no-rollback`; `Replicas.*`; transcripts 20 and 21; spin. On real machines the gaps are [measured](../docs/performance.md) |
| **Replicas that differ halt the run**, with an alarm that names the shard, the tick, and the published ticks that may be wrong. None of those is saved or kept in the history. | The leader and the gateways compare the two reports of every tick. A tick enters the log, and can be saved, only when they agree. | `test_replicas.py`; spin |
| **Protection returns by itself** if the workers suffice, and a machine that comes back is used again. The status counts the unprotected shards, and says why they are unprotected. | Unprotected shards are drained, and spares join in pairs. If no other shard can take the ranges, the run saves and starts a new generation, which replays nothing but costs a gap. | `Replicas.*`; `test_replicas.py` |
| **A saved tick survives the loss of both replicas of a shard with their disks.** | The machines of a pair are in no copyset together, unless every two usable stores are on the machines of some pair, as with three machines of several workers each. That goes by the pairs at the time of the upload; a later pair is safe once the third copy exists. | `Replicas.AreNeverTheQuorum...`; `test_fault_replicas.py` |

The comparison has two limits. A tick that was published from one replica is never compared if its partner is dropped first. And memory that is
damaged between two ticks shows only in the later one, so a window of the tick before the alarm's first may be wrong too.
An unpaced run does wait until a failed replica is dropped, since its faster replicas would otherwise leave the slower ones behind for good.
A shard is counted as unprotected only once the leader has dropped its replica, about 2.5 s after a silent failure.

With one replica or two, **losing the leader, etcd's leader or both delays no tick of a paced run**, since the gateways publish the ticks that
are sealed already. One exception is a move under `--cutover pause`, which waits for a leader. The other is an etcd whose disks have been so slow that it
[has lengthened its elections](bugs/bug-endless-elections.md), which its `node` or `up` reports. **A checkpoint survives its leader**, and a client that follows two gateways misses no tick when one is lost.

## From outside

`tests/faults/` records what clients send and get while real processes fail under load, and checks that record against
this page. It was written from the documents, without the code. Its first run found six faults, one of which lost saved ticks and
acknowledged inputs ([the journal](audit.md)); a second audit found two wrong status codes. All are mended.
No run of those two, on one machine or on eleven with real power losses, showed a wrong tick, digest or window. Later audits did, when a leader that had been
[cut off](bugs/bug-leader-returns-to-old-disks.md) or [frozen](bugs/bug-frozen-leader.md) met a restored machine. Both are mended. [audit-of-the-promises.md](audit-of-the-promises.md) has each promise, its check and the commit.

## What is not promised

- **A majority of etcd's machines is not always enough.** One that has rebooted and finds no quorum waits for all of
  them, or for [the operator's word](../docs/operating/recovering-etcd.md) that its disk is not old.
- **Losing most of etcd's disks needs [the operator](../docs/operating/recovering-etcd.md)**, and ends the run if those that are left were
  behind. If most of the stores are lost too, nothing can confirm what is left, and the run goes on only on the operator's word. What the stores keep [can be recovered](../docs/operating/recovering-etcd.md#no-whole-log-is-left) as a snapshot, from which a new run starts. With `--refound-etcd`, a
  log that was behind goes unnoticed if half of the stores or more have lost what it lacks, and some of those are old and not empty.
- **An etcd that you run yourself is read around and named, but not repaired**, and its lead is not moved from a member with a bad disk or link. Give all of its members as endpoints: with one
  or two, damage is still noticed by its checksums, but a member that has gone back is caught only as etcd going back is.
- **An old quorum can [overwrite the newest log of etcd](bugs/bug-newest-log-replaced.md)** if you run etcd yourself, or after 128 MB of writes and a restart.
  The run halts, and the stores still have its inputs.
- **A flood can stop etcd where it is reached directly**: in an `--insecure` cluster, or if you run it yourself.
- **A quorum of the stores is not always enough.** A store whose `node` has restarted, or that was restarted by hand, may have an
  old disk until it has caught up with a leader, which takes under a second. If that is so of all, the leader waits for all of them, or for all but one
  if their number is even. Of 20 or more, [a sixteenth may be missing](../docs/operating/deploying.md#lasting-machines). With three stores of which one is away, it is enough that the `node` of another restarts, even without a
  reboot. A leader also waits if most of the stores are empty. [The operator's word](../docs/operating/recovering-etcd.md#the-stores-cannot-confirm-the-log) ends
  either wait, and is believed.
- **etcd going back can go unnoticed if the evidence is lost too.** Half or more of the disks must then be old or empty, though no majority is empty, or etcd must go
  back to before three stores were listed, or to before lost stores were retired, or to within seconds of a majority failing as others joined. A machine that is restored with its
  running processes looks as if it had only been paused, and is believed.
- **After etcd has gone back harmlessly**, an epoch or a generation that no published tick names may be issued again.
- **Losing every copy of a chunk** sends the run back to the checkpoint before, or to tick 0. The status says so from then on. While one of its stores is
  away or cannot read the file, the run waits for it, since it may have the last copy of a saved tick; if it is gone for good, start an empty one under
  its id, or `forget` its machine. Losing every copy of an archive loses those ticks' records and tables.
- **Without a quorum of the stores**, the run halts within about 3 s, and no input, save or pause is acknowledged. If three or
  more remain, it copies the chunks of the rest after 20 s and goes on, unless they are fewer than half and its leader changes, a listed store's `node` restarts, or a new store came in the instant of the loss.
  Otherwise, `forget` the lost ones' machines, or start empty stores under their ids.
- **A replay has other epochs** and `moved_bytes` than the original. Its totals, digest and ledger are the same.
- **Queries that overlap in time** may be answered in any order. Each is from a tick no earlier than any that the gateway
  had published or answered when it was asked.
- **Near the memory limit, ticks may be rolled back** if a tick needs far more than the one before, and large queries may be
  refused with 503. The number of workers that a halt asks for is for the grid as far as it is known, with a margin. A fire that
  goes on growing may ask again. If no workers come for 10 s, a run that halted on a forecast goes on for as far as it really fits.
  An ignition of over a million tiles and twice the workers' room is believed without being tried.
- **An input cannot be taken back**, except in [a branch](../docs/operating/snapshots.md) from before it. One is refused if what it ignites, with the messages that those cells send in either of their first two ticks,
  cannot fit beside the grid and its messages as they are now and the ignitions of earlier inputs that are still to come. The messages are estimated from a
  sample of 256 tiles. One is also refused if its model says that it grows beyond sixteen times the workers' memory, together with the
  growth of earlier inputs. Hotspot says how far a spot grows. A wildfire's own spread, any rise in messages after the second tick, and the
  scenario's later ignitions, like those of `--inputs`, are not foreseen: if those make the grid too large, the run halts until workers are added.
- **A branch is a new run.** It does not know the old run's idempotency keys, or the inputs that were acknowledged after its snapshot was taken.
- **The input log is limited** to 16 MiB, and to what the workers have room for ([limits-and-timeouts.md](../docs/reference/limits-and-timeouts.md#live-inputs)).
- **A model that crashes** takes its worker with it. After five rollbacks in a row without a new tick, the run halts and says so. A model
  that hangs holds up the ticks, and the status says where. One that is not deterministic is
  caught only if a replay differs, or by `tickgrid check`.
- **A change outside [the build](../docs/operating/upgrading.md#what-a-build-is) is not noticed**, at a resume or between machines, unless a replay differs.
  The ticks may then be no single reference's. The comparison of builds cannot see:
  - files and environment variables that a model or its libraries read by themselves, and not through `Setup`. That includes
    the scripts of an embedded interpreter, and other programs that a model runs;
  - the C library, and `libm` where the executable calls it. The results of `exp`, `pow`, `rand` and `qsort` can differ between their
    releases, so [a model must not depend on them](../docs/writing-a-model.md#the-rules);
  - the processor, by which `libm` and many numerical libraries choose their code, even in one release;
  - a library that is closed again before the constructor or the step that opened it has ended, or that is opened with `dlmopen`;
  - a file that was changed without getting a new GNU build id, and a library without one that is overwritten while it is loaded.
- **A run that is too large for one machine can be upgraded only by force**, because the check computes it again in one process.
- **After a forced upgrade**, the ticks may be no single build's. And if the old build's leader crashed, the last few ticks that it
  published may not have reached the log. A forced build then publishes its own, marked `replay`.
- **A second run with the etcd, the prefix, the scenario and the `--cluster` of another** changes nothing in that run's log. But one of its
  coordinators can take the lead for about a second.
- **Hashes guard against accidents**, not against a member of the cluster that lies.
