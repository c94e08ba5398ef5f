# Every promise, and how it was checked from outside

## The list of promises, and its audit at 17350fc

The list below is all that the requirements and these documents promised at b246a04. It is frozen, so a weaker promise is no fix. Its trials were written by a model that had
the documents and the program, and not the source. Every node was a process of its own in a network namespace, and the clients' record of 119 trials with
601 episodes of faults was judged. The checks caught all 41 kinds of forged record. No trial showed lost data or a wrong tick, window or table.
The trials broke twelve promises, and one more was broken by hand. 60 held, and three were not checked.
**It predates all that is in [the changelog](../CHANGELOG.md)**, such as replicas, lasting machines and snapshots.
[A later audit](audit-of-the-merge.md) tried those too. It saw no wrong tick, and left some limits of time unsettled.

"Held" covers only what the trials provoked. None of them provokes the loss of data in the [known issues](../docs/known-issues.md), and several other
known issues break promises that are marked as held here. Each trial ran once, with seed 91, on a host whose load reached 290 on 32 cores. One of them, with a silent name server, never began.

| broken | how | since then |
| --- | --- | --- |
| P33, P40 | After a machine has come back with an old disk and its old shared memory, the run halts until the operator acts. | [Open](bugs/bug-restored-machine-halts.md). |
| P29, P30, P33 | A folder that has lost all three of its marks stays out. | [Open](bugs/bug-both-owner-files-lost.md). |
| P47 | Two restarted machines of three wait for the third store, or for `trust-log`, even after a `stop`. | [After a crash no safe rule can do better](bug-two-of-three-wait.md). |
| P52 | A drain of a paused run begins a new generation. | [Open](bugs/bug-paused-drain.md). |
| P58 | A `node` that was frozen or cut off at the end does not exit. | [Open](bugs/bug-absent-node-misses-the-end.md). |
| P19 | After a paused run is started again, the status gives each worker 0 cells. No trial checks this. | [Fixed](bugs/bug-restarted-pause-has-no-cells.md). |
| P16, P38, P44, P48, P54 | Five trials missed a limit of time. `trust-log` was answered in 8.52 s. Another build was not named in time after a crash. Two takeovers with bad name lookups took 3.3 and 4.3 s. A link of 2 Mbit/s cost a rollback, and 60 s without a save. | Not explained. All had held at 6c6397a. To tell a new bug from the host's load, we ran them once more with the same seed on both commits, side by side on a quieter host, and all held on both. That points to the load, and does not prove it. |

One more trial halted because it emptied two of etcd's five disks while a third member was still rejoining. That is beyond the promise.

The audit before, at 6c6397a with seed 81, broke the promises of the first six rows, and P43, P54 and P60. P43 is [fixed](bugs/bug-replaying-while-loading.md). The faults behind
[P54](bugs/bug-starved-worker-on-a-busy-host.md) and [P60](bugs/bug-large-inputs-in-one-tick.md) are still open, though they did not show this time.
An audit at 2abd1d4 found one fault that lost saved ticks and inputs and gave wrong ticks, which is [fixed](bugs/bug-frozen-leader.md).

The simulator passed all of 50,000 fresh seeds at 17350fc, from 5000001 on.

| | promise | result |
| --- | --- | --- |
| P1 | Every published tick (totals, digest, cells) is bit-identical to `tickgrid reference` with the same seed and inputs, whatever moved or crashed, under any partition and any number of workers or threads. | held |
| P2 | Every message sent in tick t is applied exactly once, in t+1, by the owner in t+1: `applied` of t+1 equals `sent` of t, and both are the same under any partition. | held |
| P3 | A tick that is published again has the same totals, digest and ledger as the original, and is marked `replay`. | held |
| P4 | Every key has exactly one owner in each epoch. A table never changes, is the same at every gateway, and is kept for epochs that a rollback voided. A deposed leader changes nothing. | held |
| P5 | A tick has one epoch in a generation, a cutover happens only at a tick boundary, and `generation` rises with each rollback. | held |
| P6 | No fault makes the run diverge or ring an alarm: under partitions or a lost quorum it halts or gives up the move. | held |
| P7 | The hotspot model is as specified, to the bit. A live input bound to tick T gives the run of a scenario that held it from the start, and affects no earlier tick. | held |
| P8 | A real mismatch (a replay that differs, an unbalanced ledger, a gap in ownership, a message beyond the reach) is never published, and halts the run on an alarm that holds until all processes are started again. | held |
| P9 | A window holds exactly the active cells of one whole published tick, with that tick's epoch, sorted by y, then x, in JSON and in npy. | held |
| P10 | So does a window with `step` (each patch's north-west cell) or `reduce=max` (each field's greatest value). | held |
| P11 | A gateway's answers never go back: an answer's tick is never below one that the gateway had published or answered when the request arrived, across rollbacks and its own restarts. `tick` in `/v1/status` never goes back either (it may be null after a restart). | held |
| P12 | `min_tick=T` is answered from tick T or later, at any gateway. It waits up to 2 minutes while the run keeps going. | held |
| P13 | `/v1/ticks?from=T` has each tick once, in order, none missing. `Last-Event-ID` overrides `from`. Repeats come only with `replays=true`, marked and without an event id. The stream ends when the run has finished. | held |
| P14 | Any tick of the run, and any epoch's table, can be had from any gateway. | held |
| P15 | What cannot be answered truly gets 503 with `Retry-After`, and a good request gets no 4xx. A bad request, or an unknown parameter, gets 4xx with `application/problem+json`. There is no other status. | held |
| P16 | No request waits for ever: a query with no whole tick gets 503 after 5 s, and a command with no answer after 8 s, or 60 s for a save. | **broken** on a busy host: an answer took 8.52 s |
| P17 | A paused or finished run answers queries at once. | held |
| P18 | An answer holds at most 4,194,304 cells, and `reduce=max` takes at most 2,097,152 patches. A window that is too large gets 400 `window-too-large`, before it is copied. | held |
| P19 | `/v1/status` is true: `state` is one of the five; a paused run is `halted`; so is one whose leader the gateway has not heard for 2.5 s; a halted run has a `reason`. | held in the trials, but **broken** by hand: a restarted pause shows workers with no cells |
| P20 | An export is all of one tick, and is refused for a tick that this build has neither computed nor reproduced, unless forced. | held |
| P21 | The Python client gives each tick once and in order across reconnections, adds an input once however often it repeats it, never gives a window older than a tick that it has seen or than its own last input, and gives up after `patience_s` (60). | held |
| P22 | A tick is called saved only once a checkpoint of all its cells is durable on a majority (2 of 3) of its stores. Nothing is saved, and no input, save or pause is acknowledged, without a majority of the stores and etcd's quorum. | held |
| P23 | A saved tick is never lost: after any crashes, a power cut everywhere included, the run resumes from the last saved tick and never an earlier one, and `saved_tick` never goes back. | held |
| P24 | `POST /v1/save` answers `{"tick": T}` once T is saved, and T is the latest published tick or a later one. Before the first tick it waits for that. | held |
| P25 | An acknowledged input is never lost, and keeps its tick for ever. A new input is bound beyond every tick that may have been published. `GET /v1/inputs` is the log, the same at every gateway. | held |
| P26 | An input that is sent again with its `Idempotency-Key`, to any gateway, is applied once and gets the same tick. An input that was refused is not in the log. | held |
| P27 | `pause` and `stop` answer with the tick T on which the run comes to rest. `resume` lifts a pause. A pause is durable once acknowledged. | held |
| P28 | `stop`, or SIGTERM to every `node` at once, saves first and every process exits. Starting the nodes again, in any order, resumes. | held |
| P29 | Kill every process, and the same `up` or the same nodes resume from the saved tick, on any number of workers and with any options. | **broken**: a store folder that has lost all three of its marks keeps three machines from resuming |
| P30 | Damaged or missing chunks are found and repaired by running stores. An empty or old store catches up. A lost store's chunks are copied again, after 20 s, if three or more stores remain. | **broken**: a member of etcd whose folder has lost all three of its marks stays out, so `verify` cannot call the run sound |
| P31 | A failed write (a full disk, a failed sync) is never acknowledged, and a minority of full disks stops nothing. | held |
| P32 | `verify` names each damaged or missing copy, and exits 1 if a copy is damaged or a chunk has fewer than two. It mends nothing. | held |
| P33 | One old, empty or damaged disk of etcd's loses nothing, and the run goes on or resumes by itself. Data in doubt is kept, as `etcd/set-aside-N`. Five members survive the loss of two. | **broken**: a machine restored with its memory halts the run, and a member whose folder has lost all three marks never rejoins |
| P34 | Damage to etcd's databases changes no answer. The run reads around it while each value has one sound copy and a majority has the head, and otherwise halts and says why. Each supervisor checks its member every 5 s and has a damaged one rejoin. | held |
| P35 | etcd going back is noticed and halts the run ("etcd has lost or changed an entry"), or does no harm. With the newer disks back, the run goes on. With most of etcd's disks lost, it waits until one is put back, and begins no new run. | held |
| P36 | No process uses or changes a folder of another run, store or etcd member, and a folder is locked while in use. | held |
| P37 | Imported data is that of the files as they are, and damaged pages never replace sound ones. | held |
| P38 | A run changes builds only if the new one reproduces every recorded tick, or the operator forces it, and `builds` records which. A build includes the model's shared libraries. Nothing that a library loaded later, or overwritten, computes is published. | **broken** on a busy host: the other build was not named in time |
| P39 | A checkpoint is taken every `--checkpoint-every` (5 s), or as soon as the one before is saved. Checkpoints yield to ticks, which costs at worst a saved tick that is 7.5 s older; a slow machine that cannot be evicted may hold up each for a minute. | held |
| P40 | A fault costs only time. Once it has healed, the run goes on by itself, and saves again. | **broken**: a machine restored with its memory halts the run |
| P41 | Without etcd's quorum, or across a partition that it cannot do without, the run halts and says why. Without a majority of the stores it halts within about 3 s. | held |
| P42 | A run whose tick stands still says why, in the `reason` of `/v1/status`, once the tick is about 3.5 s overdue. A gateway speaks for leaders that are silent or keep changing. | held |
| P43 | The reason names who is waited for, and for what, as in the table of "When it halts": no leader; etcd; too few stores; worker A does not hear worker B or the leader; worker A cannot reach the stores; how many workers are needed; paused. If it is only slow work, the state stays `running`. | held |
| P44 | When the leader dies, a standby leads within about a second (*architecture*); within 2 s (*audit; performance*). Nothing is replayed. | **broken** on a busy host: takeovers took 3.3 and 4.3 s |
| P45 | Only a lost or dropped worker, or an overflow, costs a rollback. Losing a coordinator, store, gateway or etcd member, a drain, a broken link, a stall under a second, or the loss of an idle spare does not. A worker is dead only after 2.5 s of silence. | held |
| P46 | When a worker or a machine is lost, the run goes back to the saved tick on the workers that remain, spares included, and replays as fast as it can, in a paced run too. A new tick comes within 8 s of the kill (on valleys-120m). | held |
| P47 | One store, etcd member or gateway is not missed: ticks, saves and inputs go on. A majority of etcd's machines is enough, unless one has just rebooted. | **broken**: two restarted machines of three wait for the third store or for `trust-log`, even after a `stop` |
| P48 | One worker's bad links do not stop the saving. One that cannot reach the stores hands over its tiles, and is tried again after 20 s, then twice as long each time. One that the leader hears only through others gets a standby to take over, or is dropped. If the rest cannot do without it, the status names it. | **broken** on a busy host: nothing was saved for 60 s |
| P49 | Ticks go on, with no rollback, when the path between two workers is cut and both reach the others. | held |
| P50 | Without faults, no tick takes more than twice its budget during a migration (given enough workers and the default cutover). | held |
| P51 | The run stays balanced while it grows, so that no worker holds the hot valley alone, and a paced run keeps a fixed schedule, which it catches up with after a delay. | held |
| P52 | A drain, or SIGTERM to one `node`, hands over the tiles with no rollback, and the workers exit 0. A machine can join at any time, and need not be in the file. | **broken**: each drain of a paused run begins a new generation |
| P53 | Spares: eight workers are always used. Another joins when that leaves each with 16 MiB of tiles for each thread, or a quarter of its memory, or a tenth of the period in work. After 10 s with over twice as many as help, the surplus are spares again. `--use-all-workers` and `--balance off` keep all in use. | held |
| P54 | A machine whose disk, processor or link is slow for three seconds is named in `reason` and `slow_machines`, and if it delays ticks it is evicted, with no rollback. At most a tenth of the machines are. It returns after 20 s, and each relapse doubles that, up to 320 s. The list outlasts a change of leader and a rollback. Healthy machines are left alone. | **broken** on a busy host: a slow link cost a rollback |
| P55 | While a machine with a slow link is emptied, ticks take one or two seconds (gaps of about 2 s), unless the link cannot carry a tick's own messages in that time. | held |
| P56 | If a paced run keeps falling behind while its mean worker steps for over 70% of the period, the reason says that the cluster is too small, and `cores_needed` is set. | held |
| P57 | After five rollbacks in a row without a new tick the run halts and says so. It tries again by itself after 30 s, then twice as long each time, up to about an hour, or at `resume`. | held |
| P58 | `up` and `node` start again any process that dies (but not one that was drained), exit 0 once the last tick is saved, and leave none behind, even when they are killed themselves. `up` exits 1 on an alarm, 2 when refused, and 128 plus the signal when interrupted; Ctrl-C saves if that takes under 3 s. | **broken**: a `node` that was frozen or cut off at the end does not exit |
| P59 | Clock jumps change nothing, and certificates never expire. | held |
| P60 | No valid input deposes a leader, and vetting one holds up no tick. An input may have up to 64 KiB of JSON, and a key up to 255 characters. | held |
| P61 | An input gets 400 if what it ignites, with its first tick's messages, cannot fit, and 409 if a worker has no room for it or the log would pass 16 MiB. So an acknowledged input does not halt the run on its own tick. An input counts as 1,280 bytes, plus ten times its JSON and four times its key; a worker of 256 MiB takes about 180 of 64 KiB, or 55,000 wind readings. | held |
| P62 | A worker stays within `--worker-memory`, with its tiles, mail, answers and inputs. | held |
| P63 | A full cluster saves, halts, says how many workers it needs, and goes on by itself when they join. | held |
| P64 | What queries cost a tick is bounded. A worker starts no capture once a due tick has waited for 15 ms, windows of over 512 x 512 cells get 20 ms of each tick, and after they have delayed a tick the gateway pauses them for seven times as long. | held |
| P65 | A stranger or a careless client locks out no other address, on any port. Addresses whose queries wait are served at equal rates. A query is dropped when its client hangs up. | held |
| P66 | No client can exhaust a gateway's memory: unread answers are held to 1 GiB, and about two thirds of that for one address, after which any over 64 KiB gets 503. | held |
| P67 | HTTP's limits: headers 16 KiB and body 256 KiB; 4,096 connections with a token and 2,048 without, the latter for one request each; 10 s to send a first request or a body; 2 minutes idle; 30 s of reading nothing, or 10 minutes of a stream; 50 tokenless connections a second from one address, after a burst of 1,000. | held |
| P68 | A cluster from `init` speaks HTTPS. `GET` needs the read token or the operator's, and `POST` the operator's. Only the page's own files and `/openapi.json` are open. | held |
| P69 | Strangers, and processes of another build, scenario or cluster, get nothing and change nothing. All links and etcd use mutual TLS 1.3. Garbage breaks only its own link. | held |
| P70 | Nothing listens off loopback without TLS and tokens, unless `--insecure` (or `open_metrics`, for metrics) is given. A `node` takes no commands from the network. The authority's key is never written down. | held |
| P71 | Only the owner of a local run can read or write its etcd. A local gateway answers only to `localhost` and IP addresses, and refuses a `POST` from another origin. | held |
| P72 | Bad usage or a bad scenario gives exit 2, one message that names the file, the key and the mend, and leaves nothing running. | held |
| P73 | `check` names the first difference of a model that is not deterministic, a message beyond the reach, and a value in an inactive cell. | not checked |
| P74 | Wildfire agrees with Behave within 0.1%, FlamMap within 1% and the analytic ellipse within 3%, and gives the same bits on SSE2, AVX2 and AVX-512. In every tick, exactly, `smoke_airborne_ug` is the last tick's plus emitted, less settled, less dropped. Burnt ground never burns again, unless an observation erases it. Only embers cross a firebreak. Any input is refused, or stepped with no fault. | held |
| P75 | `make demo`, `make test` and `make build` work on a fresh Debian 12, and the package works under systemd and Slurm, where a job saves and requeues itself two minutes before its time is up. | not checked |
| P76 | The full scale: from 50 million to 2 billion cells on 400 workers, in 100 ms ticks, with about 40 million cross-worker messages a tick, while forecasters query. | not checked |

## The trials in this repository

Written from the documents alone; "brief" is the requirements that tickgrid was built to, which [guarantees.md](../docs/guarantees.md) restates.
"Check" names a function of `tests/faults/faultlab/checker.py`, which judges the record of
*every* trial, or a test (`test_...`) in `tests/faults/`. Unless the name says otherwise a test runs under load, with a
forced repartition every 0.1 s and a checkpoint every second, over TLS, with two gateways.

The results are those of commit **da3ce44**, on which all 104 tests passed, twice (some garbage was added in between), in 340 s with `-n 8`. The second run had 374 fault
episodes, and 322,862 tick records, 39,928 windows, 51,276 tables and 7,287 acknowledged input requests judged. The real machines ran
the same commit. There have been two separate audits, both made without the code. [The journal](audit.md) has
what they found: F1 to F6, and G1 and G2, all since fixed. A third, of [workers with several threads](#threads-and-later-promises), has results of its own.

## Right answers

| promise | made in | check | result |
| --- | --- | --- | --- |
| Published state is bit-identical to one machine's, whatever moved or crashed | brief, README | `ticks_equal_one_machine`: totals from a second implementation of hotspot; digests, wildfire, and the costly hotspots of the unpaced and memory trials from `reference --inputs` | held |
| A message of tick t is applied exactly once, in t+1 | brief, interface | `messages_are_applied_once`, and the checksum, which any lost or doubled message changes | held |
| Re-published ticks match the originals, and are marked | brief, http | `replays_match_originals`, `streams_have_each_tick_once_in_order` | held |
| A table never changes, and gives every key one owner, voided epochs too | brief, architecture, http | `each_key_has_one_owner` | held |
| A tick has one epoch; a rollback raises the generation and issues fresh epochs | design | `each_tick_has_one_epoch` | held |
| A live input equals a scenario that held it from the start | hotspot-model | `ticks_equal_one_machine`, with about four inputs a second | held |
| No fault makes the run diverge and ring an alarm | brief | `halts_have_reasons_and_no_alarm_rings` | held |

## What clients see

| promise | made in | check | result |
| --- | --- | --- | --- |
| A stream has each tick once, in order, none missing, with `from` and `Last-Event-ID`, across gateways | interface, http | `streams_have_each_tick_once_in_order` | held |
| Any tick can be had from any gateway | http | `the_run_rests_and_is_read_back`, `test_old_ticks_and_inputs_outlive_their_disks` | held |
| A window is all of one published tick, and sorted, in JSON and npy | brief, http | `windows_are_of_one_tick` | held |
| So is one with `step` or `reduce=max` | http | `patches_are_of_one_tick`, in `test_saves_and_patches` | held |
| An export is all of one tick | wildfire | `test_an_export_is_of_one_tick_or_fails`: the four slowest, byte for byte against `export --scenario` | held |
| A save is acknowledged with a tick that is saved, and that gateway's status shows it | http | `acknowledged_saves_show_in_the_status`, in `test_saves_and_patches` | held; broken on 9bf44dc (G1: before the first tick it answered 200, with no tick) |
| A gateway's answers never go back, across rollbacks and its restarts | interface, http | `answers_never_go_back`, `test_gateways_never_go_back` | held; broken on 5113636 (F1: the status's tick went back after a restart) |
| `min_tick` carries that to another gateway | interface | `min_tick_is_honoured` | held |
| An acknowledged input is durable and keeps its tick; a retry with its key is safe on any gateway | interface, http | `inputs_are_kept_once_at_their_tick`, `inputs_do_not_change_the_past` | held; broken on 5113636 (F2: lost with etcd's newest disk) |
| What cannot be answered truly gets 503 with `Retry-After` | interface | `refusals_are_503_with_retry_after`, `test_leaders_come_and_go_while_inputs_arrive` | held; broken on 353fce4 and 61a9342 (F6: a new leader refused good inputs with 400), and on 9bf44dc (G2: a worker short of memory refused good queries with 400) |
| `pause` comes to rest on the tick that it names, and `save` saves it | http | `the_run_rests_and_is_read_back` | held |
| Tokens are demanded; a bad input gets 4xx with a problem | http, operating | `test_tokens_are_demanded` | held |

## Processes and machines

| promise | made in | check | result |
| --- | --- | --- | --- |
| A leader killed, paused or cut off, at any step, costs no rollback; when it wakes it changes nothing | promises, architecture | `test_a_standby_takes_over_without_a_rollback`, `test_the_leader_is_struck` | held |
| A standby leads within 2 s | promises, architecture | measured, not asserted: the longest wait for a new tick at a client | at most 1.1 s, and 1.1 to 1.6 s on real machines. In `test_the_leader_is_struck`, where a strike can follow the test's own handover at once, up to 2.06 s |
| A lost worker or machine: recovery on those that remain | promises | `test_the_other_workers_carry_on`, `test_whole_machines` (also wildfire), `test_a_worker_is_struck` | held |
| ... also when another dies during the recovery | promises | `test_a_second_death_during_recovery` | held |
| The run resumes from the last saved tick, never an earlier one | brief | `saved_ticks_are_never_lost` | held, while one copy of each chunk survives |
| A stall under a second, or a reset connection, causes no rollback | promises | `test_stalls_under_a_second_cause_no_rollback` (0.8 s), `test_reset_connections_cause_no_rollback` | held |
| One store, etcd member or gateway is not missed | architecture | `test_one_replica_is_not_missed`, `test_gateways_never_go_back` | held |
| Kill everything, and the run resumes; `up` on any number of workers | README, interface | `test_everything_is_killed_...`, `test_up_resumes_on_any_number_of_workers` | held |
| `up` starts again whatever dies, prints every tick, exits 0, and leaves nothing behind | interface | `test_fault_up.py` | held |
| SIGTERM drains a machine with no rollback; a machine can join | operating | `test_a_machine_leaves_and_joins_without_a_rollback` | held |
| SIGTERM everywhere saves, and the run resumes whatever the order of its machines | operating | `test_a_stopped_run_resumes_in_any_order`: the workers last, and the stores last | held; also after `tickgrid stop`, in 8 random orders, on 9bf44dc |
| A full cluster saves, halts, says how many workers it needs, and goes on when they join; none passes `--worker-memory`, mail included | promises, operating | `test_a_full_cluster_saves_halts_...`: `VmHWM` against 64 MiB, with everything killed during the halt | held |
| Unpaced, with links inside a machine, the same promises hold through kills, stalls, resets, drains and joins | formats, architecture | `test_one_end_of_a_link_inside_a_machine_fails`, `test_workers_that_share_machines_leave_and_join`: three workers to a machine | held |
| All of it, overlapping | promises | `test_a_random_mixture` (hotspot and wildfire) | held: 8 draws; 22 more on 5113636; 12 more on 9bf44dc, with saves and patches, half of them unpaced |

## Partitions and quorums

| promise | made in | check | result |
| --- | --- | --- | --- |
| Under partitions, one-way too, it goes on or halts, says why, and goes on when they heal | brief, promises | `test_the_cluster_splits`, `test_a_role_is_deaf_or_mute`, `test_some_links_fail_while_the_rest_work` | held; broken on 5113636 (F4: one bad link stopped all saving, while `running`) |
| Without etcd's quorum it halts, says why, saves nothing, and goes on by itself | promises, operating | `test_it_halts_without_a_quorum` | held |
| A majority of etcd's machines is enough, unless one has just rebooted | operating, promises | `test_two_of_three_machines_are_always_enough` | held; broken on 5113636 (F5: a restarted member was wiped, and lost its vote) |
| Nothing is called saved without a majority of stores | brief | `test_it_halts_without_a_majority_of_stores` | held |

## Disks

| promise | made in | check | result |
| --- | --- | --- | --- |
| An empty or old store catches up; a lost store's chunks are copied again | promises, architecture | `test_stores_come_back_empty_or_old`, `test_the_saved_tick_outlives_every_disk_that_held_it` | held |
| An empty or old etcd member catches up before it counts | promises, operating | `test_members_come_back_empty_or_old`, `test_an_old_disk_and_a_lagging_member_make_no_quorum`, `test_all_reboot_and_the_newest_log_wins` | held; broken on 5113636 (F2: the only member with the newest writes was wiped, for good) |
| With most of etcd's disks lost it waits until one is put back | operating | `test_two_empty_disks_make_no_new_run` | held |
| With all of etcd's disks old it halts, until the newer ones are back | operating | `test_all_disks_old_halts_until_the_new_ones_are_back` | held; broken on 5113636 (F1b: it halted, but the status's tick went back) |
| Flipped bits and cut-off files are detected, read elsewhere and repaired; `verify` names them and exits 1 | promises, operating | `test_running_stores_mend_damaged_files`, `test_one_good_copy_is_enough`; `verify` ends every trial | held |
| With every copy of a chunk destroyed, still no wrong answer | brief | `test_without_a_good_copy_it_falls_back_and_still_gives_right_answers` | held: it falls back to the checkpoint before, and `saved_tick` goes back |
| A full disk or a failed fsync is never an acknowledgement | promises | `test_full_disks` (tmpfs), `test_a_failed_sync_is_no_acknowledgement`; stores only | held |
| Power loss everywhere loses no saved tick and no acknowledged input | promises | real machines, below | held: four times, and five on 353fce4 |

## Intruders

| promise | made in | check | result |
| --- | --- | --- | --- |
| Clock jumps change nothing | promises | `test_clock_jumps_change_nothing`: 2 hours and 40 days, each way; not etcd's clock | held; broken on 5113636 (F3: 40 days back, the certificates were not yet valid) |
| Another build, scenario or cluster is refused | promises, formats | `test_strangers_are_refused` | held |
| Garbage breaks only its own link | formats | `test_garbage_at_every_port` | held |
| So does a member's malformed hello, or garbage after a good one | formats | `test_a_hostile_member_breaks_only_its_own_link` | held |

## Threads, and later promises

The trials of `test_fault_threads.py` have three workers with unequal numbers of threads, from 1 to 9. Their clients also ask for
patches, saves and the whole map, and abandon some queries. Every check above judges their records, against one thread's results.

The results are those of build 4f80e0cd, which has threads but predates the checks on upgrades and the limits on live inputs. The 11 new
tests passed in 5 minutes, one after another, and also when confined to 2 cores. Of the 104 older ones, 103 passed on 32 cores, with the
default number of threads. `test_strangers_are_refused` [was itself wrong](replaced-tests.md#strangers-shared-one-folder), and its replacement passed.
On build 16d01c59, which is later, the 11 new tests and 13 of the older ones were run again on 32 cores, and passed.

| promise | made in | check | result |
| --- | --- | --- | --- |
| No answer depends on the threads, when a worker is killed or paused in a move or a checkpoint | brief, architecture | `test_threaded_workers_are_struck_in_moves_and_checkpoints`: hotspot paced and unpaced, wildfire paced | held |
| A short stall or a drain costs no rollback; a partition costs only time; a run resumes on other numbers of threads | promises, operating | `test_threaded_workers_stall_split_drain_and_resume_with_other_counts`: hotspot paced and unpaced, wildfire unpaced | held |
| A worker stays within `--worker-memory` whatever its threads, and a full cluster asks for workers | promises, operating | `test_threaded_workers_keep_to_a_tight_memory_limit`: `VmHWM` against 80 MiB, with 2 to 4 threads | held |
| A run whose tick stands still says why | promises, operating | `test_a_worker_whose_threads_hang_is_named`: all threads but the first are frozen with ptrace | held: "worker 3000 is still stepping tick 34", and no rollback. The 3.5 s are not asserted |
| Large or abandoned queries change no answer, and a good one gets 200 or 503 | promises, http | the recorder's `large` client, in all of the above | held |
| Damage to a member's database changes no answer, and only that member is rebuilt | promises, operating | `test_a_member_rots_while_the_leader_is_killed`: a flipped bit in an acknowledged input | held |
| No process uses or changes another's folder | promises, operating | `test_machines_with_each_others_disks_change_nothing`: two stores of one run | held |
| A stranger locks out no other address | promises, http | `test_a_flood_of_connections_locks_out_no_other_address`: 5,000 silent connections at the ports of a gateway, a store and a worker | held |

## Spares, cut paths and slow machines

The trials of `test_fault_spares.py` have 12 or 18 workers, of which the status must first show eight in use and the rest as spares.
They force no moves, and save at the default interval. Every check above judges their records. The results are those of build
**f9d1dc1**, on which the 11 tests passed, also when confined to 2 cores. One after another they take under 6 minutes.

| promise | made in | check | result |
| --- | --- | --- | --- |
| Spares replace workers that are killed or drained; a drain, or the loss of an idle spare, costs no rollback | operating, promises | `test_spares_replace_workers_that_are_lost` | held |
| A spare that fails as it joins a growing fire costs only time | brief, promises | `test_a_spare_is_lost_as_it_joins`, `test_spares_are_needed_before_their_silence_is_noticed` | held |
| A takeover while spares join costs no rollback | promises | `test_a_takeover_while_spares_join_costs_no_rollback` | held |
| Overlapping faults change no answer while there are spares, or while they join | promises | `test_a_random_mixture_while_spares_join` | held: one draw |
| Ticks go on, with no rollback, when the path between two workers is cut and both reach the others | promises (no rollback); relays are described only in the journal | `test_ticks_go_on_around_a_cut_path`, `test_a_path_stays_cut_through_a_takeover_and_a_rollback`, `test_spares_join_across_cut_paths` | held, with one cut path for each machine |
| A slow machine is still named after a takeover, and after a rollback | operating | `test_a_slow_machine_stays_named_through_a_takeover_and_a_rollback` | held |

There were three findings on that build. None of them changed an answer.

- With several paths cut while spares joined, a run halted because one worker did not hear another, although both reached
  others that could have relayed. It halted in 6 of 14 tries. Any worker may now relay for a path that stays cut, and
  `test_paths_stay_cut_while_spares_join_and_the_run_recovers` is in the suite. Such cuts can still halt a run for some seconds.
- When a fire that had needed 18 workers went out, 10 stayed in use, where the documents said eight. That is fixed, and
  `test_takeovers_while_spares_join_and_leave_cost_no_rollback` is in the suite.
- When a worker that sent 13 Mbit/s was capped at 4, it was evicted within 4 s, but handing over its tiles took about 50 s. Some ticks took
  over 7 s, and nothing was saved meanwhile. That has [since been fixed](bugs/bug-slow-link-stops-saving.md). On 00b6c6a, the saved tick stood still for up to 56 s in the trials with a capped link.

## Promised, but not checked by this audit

- Speed: no tick over twice its budget during a migration (brief); a new tick within 8 s of a kill on valleys-120m (promises).
- That a real mismatch, unbalanced ledger or gap in ownership halts the run: it cannot be provoked from outside.
- What queries cost a tick; HTTP's limits, other than that on silent connections; the map and `check`; `export --saved`, and an export too large for a query.
- `--trust-etcd-disk`; the memory limit under wildfire, and the refusal of an input that cannot fit; docs/wildfire.md beyond equality with `reference`.
- Damage to several of etcd's members at once; a folder of another run; imported pages; who may reach a local run's etcd. `tests/cluster/` has these.
- Spares in unpaced runs or under wildfire; slow disks and processors, the limit on evictions, and `cores_needed`.
- The limits on live inputs, that no valid input deposes a leader, and the halt after five rollbacks at one tick.
- That an overflow costs only a rollback; the retries of a worker that cannot reach the stores; etcd going back without a halt.
- That a job fails if the model's libraries have changed; that an import runs again when its file changes; that a data folder is locked while in use.
- The reason that a gateway gives when leaders are silent or keep changing.
- Faults at the full scale. The two trials of cut paths that kill the leading coordinator let it start again, so they do not force the standby to lead.
- systemd, Slurm, an external etcd, five etcd members, upgrades, and a full or failing disk under etcd.

## Tests that were themselves wrong, and replaced

A model that did not make these changes has [checked them](replaced-tests.md).

- `test_without_a_good_copy_...` first demanded a halt, which no document promises. The system falls back to the checkpoint
  before and recomputes. The test now demands that it notices, goes on and is right; only `saved_ticks_are_never_lost` is waived.
- `test_clock_jumps_change_nothing` first used libfaketime, and hung at -2 hours. The likely reason is that libfaketime also
  shifts absolute timerfd deadlines. With the same jumps from `unreliable.c`, which shifts only the date, that case passes.
- `test_each_doctored_history_is_caught` first reused the truth of the undoctored history, and so missed a relabelled window.
- `test_the_cluster_splits` demanded progress with two of four stores. Since 353fce4 ticks need a quorum of the stores, as
  docs/promises.md says and the requirements allow. It now has five machines, demands progress on the side with both quorums, and
  gained a split that parts the quorums, in which it demands a halt with that reason.
- The wildfire tests had their window written in, and it fell off the map when the example shrank. It now follows the first ignition.

## On real machines (da3ce44)

Eleven virtual machines of 2 cores: three for etcd (two of them coordinators, one a gateway), seven with a store and two workers
(one also a gateway), and one for the recorder, which also asked for saves and patches. TLS, a forced move every 0.5 s, a checkpoint
every 2 s. A power loss drops unsynced writes, and `/dev/shm` was cleared at each start, as by a reboot. Each column is one run, and the
three cost 4.3 core-hours. Workers then had one thread each, and unpaced ones on one machine passed frames through shared memory, which
has since been removed. All 17 checks held on each record, and `verify` said "sound" on every surviving store's machine.

| | hotspot, `slices`, 100 ms | wildfire, `pause`, 100 ms | hotspot, `slices`, unpaced |
| --- | --- | --- | --- |
| ticks, epochs, generations | 1,675, 531, 8 | 1,614, 332, 7 | 24,364, 1,986, 7 |
| cells at the end | 1,402,816 | 814,280 | 101,725 |
| windows; distinct acknowledged inputs; saves | 1,060; 464; 316 | 2,860; 495; 458 | 3,363; 426; 508 |
| *longest wait for a new tick:* | | | |
| power loss of a workers' machine | 3.0 s | 2.8 s | 3.3 s |
| power loss of the standby's machine | under 0.7 s, no rollback | likewise | likewise |
| power loss of the leader's machine | 1.6 s, no rollback | 1.1 s, no rollback | 1.1 s, no rollback |
| power loss everywhere, off for 3 s | 5.2 s; 13.5 s with a machine gone | 5.2 s | 5.2 s |
| a split, six machines from four, for 12 s | 4.6 s | 4.9 s | 3.9 s |
| a one-way partition for 9 s | 2.8 s | 3.8 s | 4.1 s |
| a machine paused for 7 s | 3.8 s | 2.9 s | 3.0 s |
| a workers' machine destroyed for good | 3.8 s | 2.9 s | 3.3 s |

Hotspot was held against an independent oracle's totals, with whole maps summed to its checksum, and against `reference`'s digests;
wildfire against `reference --inputs`. Smaller windows and patches were here compared only with others of the same tick.

The first audit's two runs, of 353fce4, also held. They included what was not repeated: a split with a whole copyset on the far side
(it halted, with a reason, until that healed), etcd's members parted for 8 s, and the leader's machine destroyed for good (no rollback in either).
