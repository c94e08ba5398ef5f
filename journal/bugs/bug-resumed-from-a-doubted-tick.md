# A run resumed from a saved tick that its alarm doubted

**Found by** spin, and by a model that compared its counterexamples with guarantee 32. It needs a replica that computes wrongly, and a drop.

**How it showed.** The sound replica is dropped, so the wrong one's tick is recorded and saved. A gateway that has both reports
raises the alarm, which said "none of them is saved". The manual's restart cleared the alarm, and went on from the wrong tick.

**Causes.**

- An alarm was only a text, so no leader could compare it with the saved tick.
- Doubt began after the last record. But replicas that begin a tick apart show an older error, which a drop may have let into the records.
- A publisher that saw a difference waited for the other reports, and forgot it if a record or a rollback came first. The spin model never forgot one.
- Of several ticks that the log contradicted in one update, a gateway named the last.

**Fix.** An alarm carries its first tick in doubt, and the log keeps it. That is the tick that differs if both results began alike, and
otherwise the generation's first. A restart clears no alarm that doubts the saved tick. No difference is forgotten.
With that rule spin finds no harm in counting only the first alarm, so that planted mistake is gone.

**Cost.** The saved tick may be right after all. It then takes `verify` and a branch to go on.

**Tests.** `resumes_rightly` in `replica_agreement.pml`, with the two old rules as planted mistakes; three in `tick_assembler_test.cpp`; and
`Stall.NoRestartResumesFromASavedTickThatAnAlarmDoubts`.

## What cannot be fixed

A wrong result shows only beside a second computation. Take two histories in which a shard's other replica is frozen or dead. In one the remaining
replica computes rightly, and in the other wrongly. No process can tell them apart without computing the tick again. Guarantee 31 demands that the
tick be published at once in the first, so it is in the second. The same holds for every tick of a run with one replica.
A checksum of the memory does not help, since a bit can flip after it is checked and before it is used.

If the wrong replica and the machine of the gateway that published its tick then both die, the processes that are left are as they would be had it never reported, so no alarm can ring.
Telling the leader first only adds a third process that must die. Telling etcd first stops the ticks at every takeover, against guarantee 25.

`PUBLISH_ONLY_RECORDS` is the design that gives up both guarantees. Spin confirms that only a dropped partner then hides an error.
So even it publishes wrong ticks, unless the run also halts whenever a shard has one replica.

## What could be fixed, and is not

That argument does not cover saving, which no guarantee hurries. A wrong tick is still saved if the sound replica is dropped: `CLAIM_NO_WRONG_TICK_IS_SAVED` has a counterexample.
With `RECOMPUTE_BEFORE_SAVING`, spin finds none. There a save after a drop waits until spares have computed the same tick from the saved one.

The program has no such shadow run. Waiting for a new partner is not enough, since that is copied from the survivor. A rollback at each drop would do, against guarantees 23 and 31.
A replay of the one shard needs its neighbours' kept messages, as a rebuild has them, and a spare: without one, a cluster that has lost a machine could never save or stop.

**An attempt.** We had the leader roll back once before the first save after a drop, since a replay is compared with the records. With two workers, one of them frozen, a flipped bit then halted the run with an alarm.
Without the flip the save succeeded, but in generation 2. So every lost replica would cost a rollback, which guarantees 23 and 31 rule out, and which two replicas are there to spare. It was not kept.
To ask the gateways before each save would not do either: the one whose alarm comes too late is the one that cannot be reached.

## Whether the guarantees conflict

They do, in a cluster with no memory to spare. Take one shard on two full workers, and a gateway. Replica A reports tick t to the gateway alone, and then both are cut off. A is dropped,
and B reports t. In one history the two reports are the same, and in the other B's is wrong. Those who are left hold the same bytes in both, for as long as the cut lasts.

- To save t without computing it again breaks guarantee 32 in the second history, once the gateway is back with its alarm.
- To compute it again, B must load the saved tick. It has no room for both states, so that is a rollback, which breaks guarantee 31 in the first.
- To wait for the gateway stops the saving for good if its machine is gone.

With room to spare they do not conflict, since a crew could replay the shard beside the run. That is not built. A run with two replicas keeps no sent messages, and the room for them is
what a replica keeps for its partner. The replay would also take processors from ticks that guarantee 31 says do not wait.

A rollback at each drop would make guarantee 32 hold only if it came after every tick that the dropped replica may have stepped is recorded. It would not keep a wrong tick from being saved:
the bit may flip after the replay, in a shard that has one replica. So it would cost every lost replica a rollback, and would change only the case in which the alarm already halts the run for good.

## Two more rules, not built

- **A gateway forgets a dropped replica's reports.** No alarm could then doubt a saved tick, so the guarantee would hold to the letter. But the tick would be as wrong, and nobody would be told.
- **The last checkpoint that both replicas computed is kept, and a late alarm goes back to it.** That would spare the operator a branch. But the doubted tick has been announced by then, so it trades guarantee 32 for guarantee 8,
  and a fourth checkpoint must stay on the disks for as long as any gateway is away.

Waiting for the third copy, or having both replicas write, changes nothing here: the sound replica is gone before the save begins.

## A save waits for the evidence

The sections above treat one case, the gateway that is cut off, and had hidden three that need no second computation.

| how an alarm came to doubt a saved tick | rule |
| --- | --- |
| A dropped replica may have stepped every tick that was sealed before its drop. Its report of a later one came after the save of an earlier one | A manifest waits until the horizon of the last drop is recorded. That tick applies the last frames that the replica can have sent |
| A gateway had seen the difference, but its alarm was still on its way | A manifest waits until each gateway that the leader hears has compared those records, and owes no alarm. One that hears no leader is awaited for 2.5 s |
| With no drop at all, two replicas began a tick apart. The alarm doubted the whole generation, so no restart could go on from a sound saved tick | Doubt begins after `Schedule::settled()`: the recorded tick, or while a drop is still open, the one before that drop |

The first two go together with the third. Since no tick beyond `settled()` is saved, doubt that begins after it touches no saved tick.
Nothing new is stored. A process that starts from an image of the log takes a drop to have just happened, and so doubts more.

**Cost.** With two replicas a manifest follows its tick's record by one entry and a gateway's round trip. After a drop it waits for the 1.2 s that were sealed. No tick waits.

**Tests.** `DifferingResult.*` in the simulator. In `replica_agreement.pml`, `CLAIM_NO_SAVED_TICK_IS_DOUBTED` holds with `GATEWAY_STAYS` and `NEVER_RESTS`, and has a counterexample without either, or without the first rule.

**A wrong guess.** Our first model let any dropped replica step as far as the *last* drop's horizon. A second drop so revived the first replica, and spin found a resumption from a wrong tick that the program cannot make.

## What waiting cannot find

- **A gateway that is cut off** with the sound replica's report. The proof above stands: to wait for it may stop the saving for good.
- **A run that comes to rest** within the ticks that were sealed at the drop. A neighbour may hold the sound replica's frames of the last tick, and that shows only when the next is stepped.
  To step it first would break the pause. This needs those frames to arrive though the same replica's report reached nobody.

In both, the error must strike the survivor within about a second of the drop. The alarm then doubts the saved tick, and [withdraws it](bug-doubted-tick-is-handed-on.md).
Where memory is to spare, a replay beside the run would close both, and is still not built.
