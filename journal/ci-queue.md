# Build first, then run all the tests from one queue

## The problem

`.ci/run` took 37 minutes on 32 cores. It ran 423 fault trials, 1,370 cluster tests, 208 sanitized ones and 72 known issues in
[16 slots](ci-lanes.md). By a sample, those are about 35,000 slot-seconds, or 36 minutes, so the slots alone set the time.
Five compilers' passes ran beside them at idle priority, and the sanitized tests could start only when those had ended. No run's durations were kept.

## The choice

- **All that needs a compiler comes first**, three stages at a time. spin's models and the compile errors of `tests/api` are among them.
  One compiler is left beside the clusters: the test that builds an outside model and then runs it.
- **One queue has every other test**, of all four builds. A test weighs as many cores as it used when its cost was recorded, and at least 0.7.
  The weights add up to `cores - 1.5 * sqrt(cores)`. On two cores the tests then take turns, as they did.
- **Longest first, but within lanes that keep in step.** A single order would run all the fault trials first, and then 30 clusters on one disk.
- **Each job is a process of its own, under tini.** Fault tests kill parents, and the orphans' processor time would otherwise be missing from the weights.
- **Short neighbours share a pytest** for up to 40 s, since starting one takes a second. ctest's programs are started directly, from its list.
- **The costs are in the repository**, and not in a cache, so that a commit is tested in the same order everywhere.
- **A pure check that has passed is not repeated.** clang-tidy's key has the flags, its settings, and the text of every file that `clang-scan-deps` finds.
  The others' keys have their sources and the version of every package.

| not taken | why |
| --- | --- |
| weighted slots under xdist | Each worker of each suite collects all the tests, and holds two of them in advance, so no order holds across suites. |
| cores of its own for each test | Workers choose their threads by the cores that they see, so the tests would test something else. |
| admitting tests by the load that is measured as they run | A cluster's use comes seconds after its start, and the order would differ in each run. |

## What a test takes

These are from the queue's first small runs, on four cores of a host whose load was 70 to 100. They set each suite's usual cost.

| tests | seconds each | core-seconds each |
| --- | --- | --- |
| 6 fault trials in `restless` | 32 | 32 |
| 2 in `defaults` | 85 | 105 |
| 20 cluster tests | 8 | 7 |
| starting pytest on one file, the median of 213 | 1.0 | |

We had guessed that most clusters wait, and that weights would let twice as many run. **They use about a core each.** So the tests that keep real time
need, by these few, about 44,000 core-seconds, which is 31 minutes at a load of 23.5. No order of them reaches 25 minutes: [the clusters themselves](ci-lanes.md#what-it-takes) must get cheaper.
In one trial, `tickgrid` took 46% of the processor time, Python 29% and etcd 25%. Of the test's own 7.5 s, the second implementation of `hotspot` took 2.5, and
listing a machine's processes from `/proc` 1.7.

## What makes compiling cheaper

Processor seconds, each measured once on that host, so a tenth either way is noise. The header has 17 of the standard library's, fmt, and for tests GoogleMock.

| file | g++ | precompiled | `-O1` | `-O0` | `-g0` | clang with asan | precompiled | `-O0` | `-g0` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `leader.cpp` | 19.0 | 16.2 | | | 15.7 | 25.6 | 21.7 | | 23.0 |
| `store_test.cpp` | 17.1 | 17.2 | 13.6 | 13.3 | | 29.9 | 24.4 | 8.4 | |
| `custody_test.cpp` | 22.3 | 16.5 | 20.2 | 19.5 | | 25.1 | 25.8 | 10.7 | |
| `links_test.cpp` | 19.8 | 15.7 | 15.0 | 14.7 | | 26.0 | 22.3 | 10.8 | |

None was taken.

- A precompiled header gains an eighth, and ccache would need looser checks.
- `-g0` would take the lines out of every stack trace.
- **Sanitized test code at `-O0` compiles in a third of the time**, which would be about 3,500 core-seconds of a cold run. But the linker takes each inline function
  from the test's object, so the code under test would be slower too, in every run and against the same deadlines. That cost has not been measured, and is the next thing to try.

These were taken.

| change | before | after |
| --- | --- | --- |
| remembering `test-api` | 62 core-seconds | 1 |
| remembering one planted bug, with a warm ccache | 30 core-seconds | 0.2 |
| remembering clang-tidy on three files | 42 core-seconds | the scan of all sources' headers, 12 s on two busy cores |
| the source folder's path only in the flags of the test that uses it | over 100 files preprocessed anew in each clone and preset | one |

In a copy of the tree at another path, ccache hit directly for the file that was tried in each of `asan`, `tsan`, `fuzz`, `odr` and `lint`.
The passes of clang-tidy and of the one-definition rule remain. The first needs clang without sanitizers, and the second g++ without optimisation.

## Expected failures

A mark's pattern already makes every other statement of its test an ordinary assertion. So such a test fails by chance where its preparation races.
We read those on real processes, and changed two kinds. Filling a run before a restart could meet another open bug, about once in 50. And one test killed a machine
before its store was known to be listed. The four tests that changed then ran 20 times each, with no failure.

24 fixed scenarios are now strict. Those that name a seed which once failed are not, and 10 simulated cases no longer show their bugs.

## Whole runs

Both were on 32 cores.

| | compiling | tests | in all | failures |
| --- | --- | --- | --- | --- |
| a nearly cold cache, guessed costs, and other work on the machine | 14 min | 35 min | 49 min | 7 tests, and the one-definition rule |
| a warm cache and recorded costs, at 884b6183 | 196 s | 1,325 s | **25.4 min** | none of 6,249 |

So the estimate of 31 minutes was too high: on a quiet machine the tests took 39,600 core-seconds. A cold cache adds about 20,000, so a cold run should take about 35 minutes, which is not measured.
In a warm run most cores stood idle for two minutes, while `lint-odr` linked, and later for three. Remembering its verdict would help only if no source had changed.
Most of that was one core generating the code of one partition, which nobody runs. It is now a partial link, which generates none, and took 48 s on a busy host where the whole link took over 180.
Both report a struct, an enum, a virtual table and a variable that differ between two small files, and the partial link finds a second `UniqueFd` in the real program. Without `-flinker-output=rel`, g++ 12 crashes.

| failure of the first run | cause |
| --- | --- |
| two structs named `Producer` | two readers that were written side by side |
| two clusters under ThreadSanitizer | [a shared TLS context](etcd-cost.md#what-node-adds) |
| two hopeless links, in a run that rebuilds | [a spare's link was not tested](bugs/bug-one-slow-link-hides-another.md) |
| the day's news, and a halted run's readiness | [the tests](fourth-reading-of-the-tests.md) |
| a strict expected failure passed | not known. It is now an ordinary test |
| `OneCoreMachines.HideStallsOfSinglePaths`, with gaps of 200.05 and 207 ms | [traced later](#three-that-were-left) |

## A host that steals

For minutes on end, the host took 40 to 52% of the 32 cores, and the queue went on starting work for 23.5. The load average passed 400.
Paced clusters keep their share of what is left, so the unpaced ones starve: a test of 26 s had nearly ended when its 240 s ran out.

The queue now scales its load by the share of the last 30 s that was not stolen. No test's limit, workload or seed changed.
It yields a third at most. The tests that keep real time need about 37,000 core-seconds, so at half the load a run could outlast CI's 90 minutes.
A longer timeout was the other choice, and would have hidden real stalls. The gain is not measured by itself, since the steal cannot be repeated.

The same minutes failed `test_replicas_that_differ_halt_the_run_and_leave_no_trace[sound]`. It freezes the sound replica, resumes the run, and wakes the replica after two ticks.
The resumption took so long that the replica had been silent for 2.5 s, and was dropped before it stepped. Guarantee 32 says that such a tick is never compared, so the program did as promised.
The test has [since been replaced](#three-that-were-left).

## Two more chance failures

| test | cause | mend |
| --- | --- | --- |
| `test_a_late_tick_is_traced_to_the_worker_that_stopped` | A rebuild no longer needs a spare, so it often hid the stop. Three runs of twelve failed. | The test asks for rollbacks. The first stop then showed in 24 runs of 24. |
| `test_no_replay_from_the_stores_crosses_a_forced_upgrade` | It failed once. The stores had exited before they deleted tick 109. The snapshot rightly replayed from there, and crossed no upgrade. | The test must remove that checkpoint itself. With that it passed 20 runs of 20. The mend is in the history, and has not been through CI. |

## Three that were left

| test | cause | mend |
| --- | --- | --- |
| `OneCoreMachines.HideStallsOfSinglePaths` | [One stalled path cost a tick two waits.](bugs/bug-stalled-path-cost-two-waits.md) It began to pass because workers now compute ahead. | The router takes every flow off a path once one has gone round it. The test is unchanged. |
| `test_replicas_that_differ_halt_the_run_and_leave_no_trace` | The test. It froze the late replica's machine before the order, so the order's time counted towards the 2.5 s of silence. With an order that takes 3 s it failed twice of twice, as it had in CI. | It freezes only the threads that step, and does not wait for the order's answer. With 3 s before the order and 3 s after, it passed in three configurations. The replica is still dropped if it is not woken within 2.5 s of the first tick. |
| `test_a_cut_path_is_soon_noticed`, in the crew | One expected failure covered four ages of the cut, so any one hid the others. | Each age is a case. None always passes: that of 40 ticks, tried after the first warm-up of 70 ticks and the later one of 100, took 2 s with one seed of eleven. That of 20 passed with one of three. So those two marks are not strict. An ordinary test demands right ticks at every age, with no rollback and at most the 3 s more that the known issue admits. |
