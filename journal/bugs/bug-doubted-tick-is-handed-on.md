# Every tool handed on a saved tick that an alarm doubted

**Found by** a model that tested the operator's tools, on five `node`s with two replicas. It was also the first time that K3 showed on the real program.

**How it showed.** One partition cut off the sound replica and a gateway, while a bit flipped in the survivor. Its wrong ticks were saved, and the gateway's alarm came after the heal.
The run then stood for good, and advised a snapshot that passes `verify`. `snapshot`, `snapshot --stores`, `amend --stores` and the link `latest` all had the wrong tick, and `verify` called each sound.
All 20 ticks of each branch differed from `reference`.

A wrong tick that was only recorded stranded the run too. Each restart replayed it rightly, found that the replay differed from the record, and raised the alarm again.

**Cause.** The doubt was a number beside the checkpoints and the records, and only the leader read it.

**Fix.** The entry that logs the alarm also has a `Withdrawal`, which takes the records and the checkpoints in doubt out of the log. The newest checkpoint that is left becomes the saved one.
So no reader needs to know of alarms, and a restart computes those ticks again. That replaces the rule that no restart clears such an alarm.

- It is noted among the builds, with the basis `recomputed`. A forced build withdraws records in the same way, so archives, the stores' history and gateways' marks follow with no rule of their own.
- A gateway's pins and a stale store's manifests are checked against that list.
- The writer of `--snapshots` removes the snapshots of those ticks, and their links.
- `up` stops the run before it exits at such an alarm, so that the log and the stores have the withdrawal.

| option | |
| --- | --- |
| Carry the doubt in the excerpt and the essentials, and have each tool refuse | not built. Each reader would need a clause, and the run would still be stranded |
| On an alarm, replay and clear the doubt if the saved tick comes out the same | not built. It takes the same replay, and nothing may use the tick meanwhile |
| Keep the last checkpoint that both replicas computed | not built. A gateway may be away for any time, so it could never be freed. It would only shorten the replay |
| **Withdraw, and go back to whatever is left** | the branches of all four snapshots equal `reference` |

**Cost.** A tick that was announced as saved can be taken back, though it may have been right. The replay starts from a kept checkpoint, or from tick 0 if the grid is too large for any to be kept.
A log with a `Withdrawal` has storage version 15. With two replicas, a writer of snapshots asks for the status every second.

**What is left.** The wrong tick is saved until the alarm comes, which [waiting cannot prevent](bug-resumed-from-a-doubted-tick.md#what-waiting-cannot-find). Since then [a second computation comes before such a save](bug-lone-replicas-tick-is-saved.md), or else in `verify`.

**Tests.** `test_doubted_ticks.py`, `withdrawal_test.cpp`, `Stall.NoRestartResumesFromASavedTickThatAnAlarmDoubts`, and `resumes_rightly` in `replica_agreement.pml`, which now covers the records too.

## A lone replica's wrong tick with no alarm

If the sound replica never computed the tick, nothing differs. These were the places for a second computation, before [a crew of any workers](bug-lone-replicas-tick-is-saved.md) was built.

| where it could run | why not |
| --- | --- |
| In a rollback | [tried](bug-resumed-from-a-doubted-tick.md#what-could-be-fixed-and-is-not). It breaks guarantees 23 and 31 |
| In one process, as `snapshot --tick` does | That needs the whole grid in one machine, outside any worker's budget. A grid for 400 cores would take 8 cores some 25 s for each unprotected second |
| In the survivor, twice | It doubles the work of the replica that already sets the pace, and repeats any fault that lasts |
| In a crew of spares | This is the one to build. Runs with two replicas would have to keep their sent messages, and a crew would have to follow a shard without taking it over |

Such a crew need not hold up the saves any more. It can report late, and the withdrawal does the rest.
