# Every run of CI, and why each failure came

All were on one machine of 32 cores. Nothing was retried without a change.

| commit | outcome | the host |
| --- | --- | --- |
| 3dd28d8b | two failures: [the recorder](bugs/bug-recorder-forgot-an-input-in-flight.md), and [a signal](bugs/bug-ci-slept-through-a-signal.md) | idle |
| a594bdfb | stopped after 10 minutes, in which it had compiled a quarter of one sanitizer's build | eight other builds and test runs took most of the cores |
| a567b742 | failed, as below | single tests and small builds ran beside it. No steal, and no stall during any failed test |
| 2c7b753d | stopped before its tests, since the run before had shown three more failures | no stage had failed |
| 6ebc1a2c | passed: 7,210 tests in 2,334 s, with a warm cache | four clusters ran beside it for 12 s |
| cfdbfe65 | one failure of 7,217 tests, in 2,238 s, on files that had passed: [the map showed an obeyed order as refused](bugs/bug-map-gives-up-on-a-slow-gateway.md). **The product's**, old | a sync took 5.14 s during that test |
| 9f21d71c | stopped after its compiling stages, which passed | 26 cores, with builds on the others |
| cf4dd0c0 | not a whole run: 4,192 tests of five suites, the first with their files in memory. [Four simulated ones failed](#cf4dd0c0), and none on real processes | 24 cores, with builds on the others |
| 324afa1e | not a whole run: the fault trials in `restless`, and the known issues. Four failed: [a worker passed its memory limit](bugs/bug-program-pages-fill-the-least-limit.md), **the product's**; one of K68's cases had been fixed; and K57's scenario broke one more limit, with two seeds | the unit suite ran beside it |
| 4b4f724d | not a whole run: the unit suite's 2,070 tests passed | the fault trials ran beside it |
| 1173b293 | one failure of 7,443 tests, in 2,565 s: [a trial mended its own rot](bugs/bug-trial-mends-its-own-rot.md). The test's, and perhaps the product's too | four trials ran beside its last minute |
| 5fb53fc4 | passed: 7,432 tests in 1,877 s, with a warm cache | compilers ran beside it at idle priority |
| 085fc5ab | not a whole run: one failure of the 2,255 unit tests and known issues. [A hopeless link's worker was rebuilt too late](bugs/bug-live-workers-rebuilt-on-symptoms.md). **The product's**, new | crowded |
| b3c8e0c5 | not a whole run: one failure of the cluster suite's 1,905. [A rebuild gave up beside a move](bugs/bug-rebuild-gives-up-before-a-tick-is-due.md#what-is-left). **The product's**, open as K160 | a load of 150 |

## cf4dd0c0

Changes to the step, the frames and the saves had redrawn every simulated scenario. The last two rows are from the unit suite alone, once the balancer's change had redrawn them again.

| failure | cause | whose |
| --- | --- | --- |
| seed 30012 | [a worker was sent its predecessor's image](bugs/bug-image-for-a-dead-worker.md) | **the product's**, fixed |
| `AllLinksFull.ARunThatIsBehind…`, with rebuilds | [no save for 40.09 s, against 40](even-saves.md#two-things-that-the-redrawn-scenarios-showed). It passes with the next draw, which is no fix | **the product's**, open as K150 |
| `AFrozenMachineReceivesLittleThatItDoesNotNeed`, with rebuilds | three of its five messages were the probes that take a thawed worker back | the test's |
| `ColdNetwork.TicksWaitIfEveryMachineIsDialled` | a control that rested on one draw. Its first tick came at 23 s, and relays then carried the frames round the slow machines | the test's |
| `AFrozenMachineReceivesLittleThatItDoesNotNeed` | [senders tried different relays, each of which passed on a copy](bugs/bug-too-many-relays-to-a-frozen-machine.md) | **the product's**, old |
| `simulation`, seed 850 | a resent old frame used up the excuse for a link that had failed, so a rightful copy of the current tick counted as needless | the checker's |

## Expected failures that pass

29 of 121 passed at cf4dd0c0. No fix was aimed at any, so none has moved to the ordinary suites.

| tests | why they passed |
| --- | --- |
| 21 simulated ones, of K24, K45, K48, K53, K56, K57 and K59 | Each names seeds, which later changes have redrawn. Another case still shows each of those bugs, but for K59, which needs a fixed scenario. So do K53's repair, and K56's frozen machines and lasting faults. |
| K41 and K101 | Chance. Each then failed twice of twice on the newest build. |
| K15, K19 (two cases) and K100 | They are known to show only now and then. Other cases of K15 and K19 failed. |
| K38 and K52 | They depend on the host's load, and passed in an earlier run too. They were not tried again. |

## Which kinds can still fail by chance

A failure that a commit has in every run, as any of the simulator's is, is left out.

| kind | can it still happen? |
| --- | --- |
| The host's disk stalls, or fills up | No: [the tests' files are in memory](tests-in-memory.md). The builds still need the disk. |
| A client takes one late probe for a lost gateway | The map now keeps waiting for that gateway. |
| A test finds a word in its folder's random name | No. The queue's names are made of `j`, `q`, `x` and `z`. Ports and process ids are still random numbers. |
| The record lacks a request that was in flight | Not an input, which alone changes the ticks. |
| A signal comes to a thread that cannot act on it | No. The stages' main thread wakes every 0.1 s, and the queue's every 10 s. |
| An expected failure passes | Only a strict one fails then, and those are simulated or only compute. |
| A stall of the processors trips a failure detector, or a limit of a fault trial | **Yes.** The queue leaves a quarter of the cores free, and yields to steal. The detectors have no setting, and a run with slower ones would not be the one that users have. No failure above was of this kind, but one outside CI was, at a load of 290: a rebuild left a machine of `test_other_clients_share_the_forecasters_load` without tiles. Freezing a worker for 1 s did the same, and did not with rollbacks, which the tests of that file that need a fixed table now use. |
| The harness gives up on a starved process of its own | That test also failed twice on two shared cores, where a series gave its forecasters 10 s for their figures. A third run measured 6.6 s. They now have 30 s. |
| The product has a race | **Yes**, and such a failure is wanted. |

## a567b742

It was the first run of seven sets of fixes together.

| failure | cause | whose |
| --- | --- | --- |
| `asan-build`, `lint-odr` | the disk was full of other runs' kept folders. So the tests under AddressSanitizer did not run | the host's |
| `test-planted`, `planted_bugs_still_apply` | two planted bugs named code that had changed | the tests' |
| `lint-clang` | a needless `std::move` | new code |
| five fault trials, and a test under ThreadSanitizer | the status gave no tick if it was asked between an event and the gateway's next step: 12 of 19,461 readings | **the product's**, new |
| two of `test_unstarted_branch.py`, two of `test_amend.py`, one each of `test_branches.py` and `test_amendment_series.py` | a branch's first tick waited for a third copy, which nothing placed before the first generation | **the product's**, from two fixes together |
| `AClusterThatIsTooSmallSaysHowManyCoresItNeeds` | [a run that was catching up asked for more cores](bugs/bug-no-cores-needed.md) | **the product's**, new |
| `AFrozenMachineReceivesLittleFromRouters` | another draw showed a third greeting on a link that was up | **the product's**, old |
| `simulation_with_a_period_of_1000_ms` | the new rule of `not-early` ignored the ticks that a pause owes after a takeover | the checker's |
| `test_a_machine_that_was_not_wiped_is_left_out_of_the_next_run` | it began a run without a lasting machine, which now takes the operator's word | the test's |
| `test_another_user_reaches_neither_its_peers_nor_its_files` | its control read a file that is now private | the test's |
| `test_amendments_follow_each_other_live_and_at_rest` | the status has a new member | the test's |
| `test_prometheus_scrapes_every_role…` | it replaced `5s` in its temporary folder's random name | the test's, by chance |
| `OfTheOnlyShardArePairedAgainByARestartThatReplaysNothing` | [the ticks waited 20 s for a third copy](bugs/bug-saved-on-two-beside-an-idle-store.md) | **the product's**, new |
| `AFireThatGrowsFastBehindThinLinksMakesNoTickLate`, with rebuilds | another draw of [K45](bugs/bug-slices-of-sparse-patches.md#on-thin-links) | **the product's**, old |
| `test_sigterm_saves_the_tick_and_the_run_goes_on_from_it` | it relied on a restart publishing its next tick an hour early | the test's |

Its tests took 2,114 s and 55,220 core-seconds. Those that failed last were short ones, which the queue runs last, so a run shows little of a large change until its end.
