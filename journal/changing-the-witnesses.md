# Changing the witnesses

**Problem.** A reader of the log asks the witnesses that *its* log lists, and counts on a quorum of them knowing of anything later. A retirement lowered the quorum as soon as it was logged.
So two stores of four [acknowledged an input](bugs/bug-retirement-lowered-the-quorum.md) that a reader expected on three. Adding stores had the same hole, which a guess about who could write had only narrowed.

| option | |
| --- | --- |
| Begin the reader's margin at 21 stores | mends one seed. Four stores have no margin to give |
| Retire one store at a time | successive quorums overlap, but not by enough to outweigh the old disks that a reader allows for |
| Log the intention, wait for its witnesses, then log the retirement | a reader whose log ends with the intention is fooled just the same |
| Keep the former list in the leader's memory | its successor does not know of it |
| **Log the change, and let nothing count as witnessed until the former witnesses have witnessed that entry** | Raft's joint quorum. Built, as `WitnessChange` |

**Why that is enough.** Take a reader's log, and the first change that it lacks. Whatever was acknowledged before that change is on a quorum of the reader's list.
Whatever was acknowledged after it had to wait until the change itself was. Either way, that many of the stores that the reader asks contradict its log.
The next change is not logged until this one is witnessed.

**How many.** It takes what a reader counts on (`assured_quorum`), which from 16 stores on is less than a writer's quorum. So nine of sixteen can still retire seven.
A store that the operator forgets lowers that number by one, since it can never be heard agreeing with an old log. So `forget` always ends the wait, and does not weaken the rule.

**Before the first generation** no change waits. A reader of such a log [waits for every lasting machine](bugs/bug-new-run-beside-one-late-store.md), whichever it lists.

**Checks.** `witness_change.pml` counts stores instead of naming them. spin visits every size from 2 to 40 in the tests, with any number retired or joining, and did so once up to 64.
It finds the loss without the rule at 4 and at 20 stores and for joiners, and with a bare majority at 20. `witness_quorum_test.cpp` has the reader's sum up to 5,000.

## What it costs

| lasting stores | may be lost at once, and the run goes on by itself | before |
| --- | --- | --- |
| 3, 4, 5 | 1, 1, 2 | the same |
| 6 | 2 | 3 |
| 7 | 3 | 4, unless the leader changed |
| 16 | 7 | 13 |
| 20 | 8 | 17 |
| 40 | 17 | 37 |
| 1,000 | 437 | 997 |

With more lost, or full, the run waits for them or for `tickgrid forget`, and the status names them. That includes lasting machines that had only just joined.

A change takes one more entry, and one round of the stores' disks, during which nothing is acknowledged. If a second store fails in that moment, the run waits as if the first had not been retired.
While a run awaits its upgrade, no witness is added or retired, since its own build could not read that. It needs storage version 15.
