# Fresh seeds and old defects on the finished source

A model that wrote none of the code ran fresh simulator seeds and the scripts of old defects, and read the changed tests.
The program was that of 4a507770, which lacks the last fixes to amending, the planner and the link probe.
**Nothing showed a loss or a wrong answer. Both runs fell short of their aim**, since the host had a load of 250 to 580 on 32 cores, and lost a third of them.

[The last build](#the-last-build) was then tried on a quieter host. **Two of its seeds did lose an input.**

## Seeds

Of the 20,000 that we aimed for, 8,290 ran: 5,410 from 910000000, 2,110 from 911000000 and 770 from 912000000.
Batches of ten took 27 turns. Five had no option, and eight had `--rebuilds`. The rest had rollbacks, log loss, large inputs, two replicas, routing, spot stores, many stores, branches, or another period or lead.
Seed 200200 passes with `--rebuilds`.

Two failed, both by `progress`. [Both are open](bugs/bug-half-of-the-stores-gone.md), with expected failures.

| seed | stall |
| --- | --- |
| `910005015 --rebuilds --routed` | Two of three lasting machines left while the other worker was silent, so the leader ended the run on a saved tick. |
| `911000071 --routed` | Three of six stores were destroyed with every copy of a chunk, so the run waited for its operator. |

## The 241 scripts of old defects

| result | scripts | verdict |
| --- | --- | --- |
| gone | 99 | 19, 23 and 24 could not start at first, and passed in a second run. 102 passed only by an unrelated refusal, and then in a copy that names its column `hours_since_start`. |
| gone in a mended copy | 120, 206 | They no longer fit the product, which now refuses weather that runs out, and an observation that erases most of a fire. The copies set `hold_last_weather` and `erase`. |
| no longer fits | 9 | It looks for the build's id in the old form of `--version`. |
| **showed** | 3, 16, 21 | **Not settled.** They judge real time: 8 to 9 s without a tick under a burst of inputs, a gap of 4.7 s beside a reader, and a deposed leader. The host may explain that, but only a quiet one can tell. Without its reader, 16 already had a gap of 0.9 s. |
| could not set up | 20, 26 to 28, 31 to 33, 257 to 260, 262 | Their clusters did not start or keep the pace in time, so they showed nothing. 258 has long been outdated. |
| not run | 124 | Among them are the six that need the programs of 897f3e2 or 1e806276. |

Most of those that passed try users' files and the wildfire model. Most of those that lose machines did not run.

## The changed tests

| change | verdict |
| --- | --- |
| Two `Exchange` tests let a relay's held copies leave before they count them | As strict. Both fail if the room is not counted (50 copies against 5), or if held copies never leave. One fails if the room is never released. |
| Expected failures for busy links, thin links and `amend --drop` | They only add. The four seeds fail for the stated reasons. |
| A cut path in the crew became an ordinary test, since it had begun to pass | **It passed by luck**, as below. It is an expected failure again, at four ages of the cut. |
| The trials of stores await only the files that the log lists | The original [was wrong](bugs/bug-trial-awaited-an-unlisted-archive.md). Limits, workloads and seeds stand. They now trust `verify` for the names. Read, not run. |
| `undo.cjs` drops a line by its text; `test_frozen_runs.py` compares `supersedes`; fixtures of the balancer and the quarantine gain an option | No assertion is weaker. Read, not run. |

Twelve seeds of twelve had passed with a cut that was 40 ticks old. But the seed hardly matters, and the age does. These are the worst gaps, in ms:

| ticks since the cut | 1 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 100 | 150 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 1 | 1,504 | 765 | 1,970 | 824 | 100 | 868 | 100 | 1,376 | 144 | 1,132 | 1,555 |
| seed 2 | 1,480 | 719 | 1,918 | 780 | 100 | 846 | 100 | 1,871 | 120 | 1,531 | 100 |
| seed 3 | 1,485 | 738 | 1,998 | 793 | 100 | 852 | 100 | 1,315 | 134 | 1,561 | 1,532 |

## The last build

The program was that of 095ea516. Of 26,580 seeds from 920000000 on, in the same turns, seven failed. None is fixed. All are in `tests/known_issues/test_fresh_seeds.py`.

| seed | what happened | verdict |
| --- | --- | --- |
| `920019619 --indirect --rebuilds` | **An acknowledged input was lost, with no alarm.** Two of three stores got empty disks, and the third an old one whose witness was then damaged. All of etcd went back to entry 3, before the first generation. | K64. Empty stores count against a log only once it shows that it was witnessed (`was_ever_witnessed`), since a new run's are empty too. The guarantees' exception does not name this case. The third store's damaged witness was a sign, and a leader could wait on it. That is not tried. |
| `920011778 --log-loss --many-stores` | **Replayed ticks lacked two inputs for half a second, and then the run halted.** etcd and 9 of 20 stores went back, 9 had missed the entries, and the 2 that remembered were cut off. | The guarantees except it: the lost entries had retired a store. But the margin that should cover one retirement is missing at this size. `witness_quorum(19)` is 11, and `assured_quorum(20)` is 12. Beginning that margin at 21 stores should close this case. That is not tried. |
| `920004368 --rebuilds` | Tick 103 showed 77 ms early, while the run caught up after three rollbacks and three takeovers. | K65, [since fixed](bugs/bug-ticks-early-after-a-rollback.md). |
| `920011075` | A new leader gave up a checkpoint that was logged but not announced, though its chunks were within reach. | K66. It costs a longer replay. Not traced. |
| `920012228 --routed` | Store 0 still lacked a chunk of the last checkpoint at the end. It had just found its source silent. | K68. Not traced. |
| `920020654` and `920021194`, with `--large-inputs` | A schedule with large inputs was sent while two copies were on their way. | K68. Not traced. |

The verdicts are those of a model that had merged the code, and nobody else has read them.

The scripts that had not yet shown their defect gone were run on that build, beside the audit. Of all 241, on the one build or the other:

| result | scripts | verdict |
| --- | --- | --- |
| gone | 230 | 9, 102, 120 and 206 in mended copies. 26 to 28, 30, 59, 60, 160 and 255 could not set up on the crowded host, and did in a second run. |
| among those, **showed on the crowded host**, and not in a second run on a quieter one | 16, 161 | 16 had a gap of 519 ms, and then 111. In 161 the checkpoints were spread, but disks of 9.9 times the state filled twice, and the run halted until there was room. That is not traced, and the manual promises 9 times. |
| shows | 259 | A drained machine that returns does not help. The guarantees list it as not promised. |
| no longer fits | 91, 95, 191, 258 | The first two read the old form of the build's id. 191 sends an observation that now needs `erase`. |
| not run | 171, 179, 183, 301, 303, 304 | They need the programs of 897f3e2 or 1e806276. |

## One more reading of the tests

Another model, which wrote none of them, read the last changes. It ran nothing, and its objections are not yet met.

| change | verdict |
| --- | --- |
| The cut path in the crew, as one expected failure over four ages | **It objects.** One age's failure hides the others', so each needs a case of its own. The age that passes should be an ordinary test. The warm-up grew from 70 ticks to 100, with no reason given. |
| Nine failing seeds as expected failures | They weaken no test, but the program is not fixed. |
| `test_a_late_tick_is_traced_to_the_worker_that_stopped` asks for rollbacks | Accepted. Nothing now tests that tracing in a run that rebuilds. |
| `test_no_replay_from_the_stores_crosses_a_forced_upgrade` removes the older checkpoint | Accepted. Nothing tests a replay from such a leftover checkpoint. |
