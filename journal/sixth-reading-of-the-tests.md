# A sixth reading of the changed tests

[As before](fifth-reading-of-the-tests.md), a model that wrote none of it read every change to an existing test, from db771961 through 10f9bc67.
It built nothing, so counts from the simulator and from spin are the authors'. It then [tried the new commands](trials-of-amending.md).

## Loosened to pass

| change | verdict |
| --- | --- |
| `FarTooSlowLink.IsDroppedOtherwise` and `IsDroppedBesideAnother`, with rebuilds | **Weaker, and not listed as such.** The machine had to be named by the next save, and was then given a minute. The original was wrong in part, since a rebuild can end before the probe. It now gets only `kDeadAfter` beyond the save. |
| `Rebuild.StaleLinksAreAllFound...` | **The original was right.** It covered what the crew sent to an heir, and the new one left out what it sends to the survivors. The system was mended, and the old line is back. |
| A query through two rebuilds in a row, and `rebuild.pml` at four ticks | Both were lost in the rewriting, and are back. Spin allows one false suspicion or takeover at four ticks, and two at three. |
| The origin of an amended run, in two tests of `test_amend.py` | **Weaker.** It had to be the last kept checkpoint before the change. The originals raced with the thinning of those, but the new bound was met by a replay from tick 0. One now demands a checkpoint, and the other the exact tick again. |
| `test_follow_clock.py` | **Weaker.** To allow a rollback on a busy host, it also stopped demanding each tick once and in order. That is back. |

## Tests that no longer run the default

`up` now rebuilds a lost shard, and the fixtures of `tests/cluster` and `tests/known_issues` pass it `--recovery rollback`. No assertion changed, and each test runs what it ran before.
**But few of those tests now run what a user gets.** The remedy is to ask for a rollback only where a test awaits one.

With the default, 33 tests of frozen runs passed, all but those of `nodes`. Our trials of amendments and forecasts had it too.

## The other changes

| change | verdict |
| --- | --- |
| Heirs, in `rebuild_test.cpp` and `spares_test.cpp` | They lost their subject. Every limit of time stands. `WithoutASpare` loses four machines under four pacings, where its forerunner lost two. |
| `SecondLoss` | Stricter. No second blow may cost a rollback, and a pause and a save are among them. |
| The two tests of wrong suspicion | The originals demanded 20 and 30 needless rebuilds, which is the defect that was mended. The new ones demand as many suspicions, and bound the rebuilds from both sides. The limits on gaps and saves stand. |
| `ASilentWorkerStaysSuspected...` | Its workload changed, since there is no idle heir to freeze. It now holds the attempt up by dropping its chunks. As before, nothing asserts that this works. |
| `SlowSpare.CostsOneRollbackAtMost...` | Its steps are 20 times shorter, or no worker would be spare. The limits stand, and the slow link still decides the time, so we accept it. |
| `ACrewThatDies...` | The product changed. It counts the deaths exactly. |
| `Reserve.IsNotSpentSlowly...`, `Aggregators.DoNotDelay...`, `IsDroppedThoughNoCheckpointIsDue`, `ManyMachines` | With rebuilds, the originals relied on a rollback for want of an heir. They now await the rebuild, in the same time. Without rebuilds they are unchanged. |
| The checkers `late-worker` and `ownership` | The excuses for heirs are gone. The new ones are narrower: a crew's ticks may come out of order, but once, and one tick is addressed by the table before. |
| Planted bugs | Four follow the code, and one is new. Their author saw all five caught. |
| `rebuild.pml` | Rewritten for the crew. Two mistakes that concerned only an heir are gone, and three are new. |
| `replica_agreement.pml` | A dropped replica now stops at the horizon of its drop. That narrows the model, but rightly: it learns of later seals only after the drop. Every old size and mistake stays. |
| The strikes on a crew's member, and the trials of spares and replicas | Two more moments are struck, and no worker is excused as an heir. A rollback is allowed where it was. |
| The expected failure for a cut path | Seed 1 began to pass by chance. It now needs three seeds to pass, and is still strict. |
| An eviction while tiles are on their way | Stricter: the expected failure is an ordinary test, with the same three moments. |
| `socket_set_test.cpp` | Its subject was deleted. |
| etcd's versions, a byte-order mark in `places.csv`, the forecaster's day, the routes in `test_http.py` | The product changed. Each has a new assertion for the new behaviour. |
| A mistaken amendment disturbs nothing | It compares only the gateways' processes, since a busy host restarts etcd's. An amendment would replace those too. |
| [A cluster that was let go](simulated-cluster-let-go.md) | The simulation was wrong, since it has no `node` to start again. It acts only on the leader's word, and the limit on the whole calm time stands. |
| `stalling_run.cpp` | It is no test. With two replicas it now has twice the load, unless `--load` says otherwise, so older figures need that option. |

## Left over from the fifth reading

`test_series.py` runs its faults with `--lead 0`. The original was wrong once there was a lead: it demands a gap of 800 ms from a fault of a second, of which the reserve hides 700.
That assertion only proves that the faults struck, and it is unchanged. The run's other checks no longer have the default lead, which longer faults would have kept. We accept it.
