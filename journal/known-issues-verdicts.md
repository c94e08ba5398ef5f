# Verdicts on the known issues

Each row of [the known issues](../docs/known-issues.md) that loses data, halts a run or breaks a guarantee needs a verdict. Models that had worked on the code wrote the first ones.
Another, which had changed none of it, tried to refute each by reading. Only a row whose proof held was moved to [what is not promised](../docs/guarantees.md#what-is-not-promised).
No numbered guarantee was changed. The expected failures of the moved rows still run.

A, B and C are three machines, each with a store and a member of etcd.

## Impossible

The second reader agrees with each of these.

| row | proof |
| --- | --- |
| Old disks confirm an old log | C fails, and A and B acknowledge an input. A is put back to the moment of C's failure, B loses its disk, and C returns. Every byte is as after a power cut at that moment which cost B its disk, and guarantee 19 resumes from that. It takes two bad disks of three. [More](bugs/bug-copied-store-confirms-an-old-log.md). |
| The operator is believed | The word is asked for only when the disks that are up look the same whether or not one is old, so nothing can check it. A run that refused it could never go on without a machine that is gone. |
| `snapshot --stores` with only old folders | The copies are the same bytes whether the run ended when they were made or went on, and the command may reach nothing else. [More](bugs/bug-equally-old-folders.md). |
| Two lost disks of three | One full disk must not stop the saving (guarantee 14), so a tick can be saved on two disks, and those can be the two that are lost. They are a majority, as the requirements ask. |
| Two machines of three do not resume | While C is away, A and B must go on. They acknowledge an input, B fails, A is put back to when C left, and C returns. A and C hold the very bytes of a plain restart of A without B. To go on would let one old disk lose an input. [More](bug-two-of-three-wait.md). |
| Three stores of seven do not carry on | They are a minority. If one has restarted, the other four may have gone on meanwhile, and that one be an old copy. Nothing that the three hold says otherwise. |
| After a drain, losing another machine halts the run | Once C has drained, A and B must be able to restart without it. Let B fail, and A take C back by itself and acknowledge an input. Then C fails, A is put back, and B returns. That looks like the plain restart, so one old disk has lost the input. One of the two cases must wait for the operator, and we chose the rarer. [Three other ways fail](bugs/bug-one-of-two-witnesses-lost.md). |
| A halt after a machine was restored with its memory | To C, such an A was only paused, so the two must go on while B is away. B may hold other inputs for the same ticks. No log then has all that was acknowledged, and to choose one would lose some in silence. |
| Your own etcd gets an old disk, loses its newest log, or is flooded | Nothing of ours stands before it, and Raft lets any quorum's leader replace a follower's log. |
| Bad memory makes a wrong tick | A wrong result shows only beside a second computation, and guarantee 31 publishes at once without one. [More](bugs/bug-resumed-from-a-doubted-tick.md#what-cannot-be-fixed). |
| `stop` and a model that crashes | A deterministic model has never finished the tick in which it fails, so nobody has published that, and the earlier ones replay. If those crash too, their state is nowhere. An input acts only when its tick is computed. [More](bugs/bug-stop-hung-on-a-crashing-model.md#what-cannot-be-done). The proof is of `stop` alone: after SIGTERM no attempt is left, and the next start owes the published ticks. |
| A flood shuts out new connections | A token comes after the handshake, which is the cost that must be bounded. Until then a new client and a stranger at its address send the same bytes. A client that returns could be told by a resumed TLS session, but no first connection can. |

## Called impossible, but not proved

These rows stay. Each remedy here is untried.

| row | the claim | why it fails |
| --- | --- | --- |
| A member of etcd stays out | A member that hangs looks like one behind a stalled disk or link. | Only from outside. Its supervisor can test both, and can start a copy of the data by itself. A learner that has caught up beside it would show that the vote can be won back. No real damage has yet made one hang. |
| A cluster never starts, or keeps changing its leader | Any timeout is passed by a host that is short enough. | That holds for a fixed timeout. One that grows with each wrong suspicion settles on any host that is steadily slow, as etcd's elections already do on slow disks. |
| A folder that has lost all three owner files | Nothing tells it from a copy of another store's. | That is so of today's format. If `witness` named its store, the one file whose word counts would say whose it is. Without that file the folder has no word to count twice. |
| A run with no `--snapshots` begins again | The machines hold the bytes of a first start. | They do, but [a word for each first start](bugs/bug-new-run-beside-late-stores.md) would tell. Here the price of silence is a loss, not a wait. |
| The retry of a large input is refused after an upgrade | The body is gone. | True of inputs that d4218dbd logged. Rescued ones lack the hash only because `pack_inputs` leaves it out. |
| A halt for memory after a series of inputs | No trial of bounded length foresees a model's growth. | True, and not promised already. But the row's expected failures show less: a halt on the forecast of a run that fits, small inputs that are weighed without the grid's messages, and a restart that forgets those. |
| Both paths between two pairs are cut | A cut is told from a stall only by waiting. | A frame can go by a relay without that being known. The 2.5 s is a choice. Computing ahead will hide only 0.7 s of it. |

## Left to later work

The second reader agrees, though each rests on a design that is not built.

| row | the work | note |
| --- | --- | --- |
| Two lost disks of four | The new saving, which takes what the ticks leave | It can be fixed, since one full disk leaves three. [Two attempts were undone](bugs/bug-saved-on-two-disks.md). Two of a chunk's three copies are the majority that the requirements ask for, and two disks of four are no minority. But a tick that was called saved is lost, so the row stays. |
| A path carries probes, but loses frames or chunks | One judge of slow machines, which goes by the saved tick's age | The worker is now evicted however many stores there are, but that takes up to a minute. |
| `rebuild_failed` for memory; a slow spare | A crew that keeps what it rebuilds | There is then no heir. Whether the crew needs less room is still to be seen. |
| Gaps of 353 ms with two replicas; ticks of 0.4 s after a takeover; slow rebuilds | Computing ahead, the new saving, and that crew | A reserve of 0.7 s hides gaps of that length. |
| Ticks over twice their budget with no fault | Computing ahead, cheaper ticks, and the one judge | No reserve hides a longer stall, or one of every machine. |

## Open

These can be fixed, and no planned work is sure to do it.

| row | what it needs |
| --- | --- |
| A saved tick that an alarm doubts | A save now [waits for all evidence that is within reach](bugs/bug-resumed-from-a-doubted-tick.md#a-save-waits-for-the-evidence). For the rest, guarantee 32 [conflicts with 23 and 31](bugs/bug-resumed-from-a-doubted-tick.md#whether-the-guarantees-conflict) only in a cluster with no memory to spare. The second reader agrees with that proof. Elsewhere a replay beside the run would do. `test_unchecked_replica.py` rings no alarm, so only spin shows this row. |
| A gateway's old wrong tick after a reboot | A sync before each tick is published. |
| The run saves nothing while its leader changes every 3 s | The evidence against a worker must be in the log. It was first left to the one judge, whose design does not say so. |
| A drain beside a cut path | It was first left to the crew and the judge, of which neither names it. No test shows it. |
| 409 after an observation was given up | It was first left to the command that takes an input back. That makes a new run, which is a remedy and no fix. |
| A checkpoint does not survive a rebuild after a takeover | The heir must write the lost worker's part, or the order must stand while that worker still can. |
| Losing the leader with megabytes of inputs | A standby that keeps its model up to date. Computing ahead covers only ticks that are sealed. |
| Queries fail after an unlisted machine has joined | The others must say whether they can resolve its name. |
| A replaced machine comes back, over 24 machines | The leader must call the name when two aggregators report one worker. |

Draining a worker of a paused run begins a generation, but replays no tick, so it breaks no guarantee.
