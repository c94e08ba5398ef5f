# A third reading of the changed tests

A test that is itself wrong may be replaced only by one as strict, and somebody else must check that. So, [as before](second-reading-of-the-later-fault-tests.md),
a model that wrote none of them read every change to an existing test since d4218dbd. It also compared the fault tests with 1e806276, and with a review of what had grown weaker by then.
Its own changes have had no second reader.

## Since d4218dbd

| change | verdict |
| --- | --- |
| The checker of a branch that has lost its log | **The original was wrong, and this is as strict.** It applies only after the alarm, and only if the snapshot has more inputs than either log. One list must still explain every tick and answer, and hold every acknowledged input. `LostFounding.ExcusesNoWrongAnswerFromThatTick` shows that it can fail. |
| `progress` and `explained` leave out a period beyond 100 ms | As strict. That is 0 for every older seed and scenario, and is granted once, not for each tick. |
| The restart of a full run also expects a halt while it is filled | **Wider.** The halt is named by the run's reason, and only the filling is excused. That very demand is the expected failure beside it, so to restore it would only fail CI by chance. But no test now fails if that filling always halts. In four runs none halted: two showed the bug, one passed, and one took the disc even before the restart, which the pattern has always excused. |
| The other two patterns of that file | Stricter, and the same. The first had matched its own statement. |
| A breath of wind | The floor was wrong: with no embers, a breath burns 926 cells and a calm 949. The new floor of 0.95 was looser than that needs, and is now 0.97. The ceiling is stricter. |
| Transcript 260, and the slow stop of `up` | As strict. Each makes its delay by a fault, since few ticks are now sealed ahead. |
| `SEALED_AHEAD` | As strict. In a trial it still paused on the ignition's tick. |
| `ShowsAForkFromBeforeItsMemberJoined` | It demands less than the expected failure did, which no log could meet by itself. [What is left](known-issues-verdicts.md#called-impossible-but-not-proved) is a known issue again. |
| Five other expected failures that became tests: smoke, slopes from feet, the oversized tile, a tile's messages, the full restart | As strict or stricter. |
| Settings that keep an old default: `hold_last_weather`, `erase`, `elevation_unit`, `hold`, `radius_m`, `crown_fire`, `delay_s` | They follow the product, and keep the workloads. New tests have the new defaults. |
| Refusals that became answers, and warnings that became refusals | They follow the product. Each answer is compared with the right fire. |
| New digests, and Santa Ana's golden file | They follow the model, and prove only that it does not change again. |
| The map's routes, the stream's ids, a 204 in the harness, two exports, the codec's versions, `remove_ends` | As strict or stricter. |
| Strict marks, `assert_passes`, the frozen runs' smoke, a load's bytes, the earlier terms | Stricter. |

## The new CI

Its suites have the old targets' arguments, presets and settings, and each test of the old runner's tools has a successor. A test with no outcome fails, as do a process that fails with no failed test, a suite that
cannot be listed, and a build that breaks. We found no way for a failure to pass.

It does not run everything each time. A pass of spin, the API's compile errors, the planted bugs and clang-tidy is remembered by a hash of its inputs, and the closing line counts such a test as passed.
We found no input that a hash leaves out, but for pytest's own settings. To run them all, point `XDG_CACHE_HOME` at an empty folder.

## What was restored

| test | what was weaker | now |
| --- | --- | --- |
| A checkpoint survives its leader | Its trial runs only with rollbacks, since a rebuild voids the order. No test or known issue said so. | `Rebuild.ACheckpointSurvivesItsLeader` demands it with `init`'s default. With a stall of 0.9 s after the takeover, a worker is rebuilt and tick 114 is saved in place of 106. That fails with all of six seeds, and is an expected failure and a known issue. |
| `progress` excuses a repair behind an impaired link | Its expected failure was a seed that had ceased to show it. | A fixed scenario demands 47 MB of copies within a minute at 1 MB/s. It passes, and is an expected failure once a tenth of the packets are lost. The excuse stays in the sweeps, whose seeds change with the protocol. |
| Scenarios in a run that rebuilds | Three were left out with no expected failure, and the three expected failures all passed. | Two passed with every seed that we tried, and now must. The other four are expected failures, each with a seed that shows it. |
| No trial in CI rebuilt through routers | | `test_a_worker_is_rebuilt_however_it_is_lost` runs in `indirect` too. It passed 20 times of 20, at a load of up to 300, and takes 20 s. |
| Seeds 5002384, 5011869 and 3000388 | No test demanded them. | They must pass, though they now tell other stories. |

## Restored before, or as strict as at 1e806276

The hopeless link in a crew, the naming of a capped machine, the takeover while spares join, the twins that strike an heir and cut its links, the patterns of expected failures, the single takeover beside two
damaged members, the single start with thousands of strikes, both exits' limits, the stranger's 3 s, the single `save`, the bound on pages, the originals of two machines of three, the frozen machine's other seeds, and `init`'s gateways.

## Still weaker

| test | why it stays |
| --- | --- |
| Ticks go round a cut path, and the strikes at threaded workers, only with rollbacks | A busy host has sound workers rebuilt, so these would fail by chance. The simulated cut paths run in both modes. |
| Trials wait for the third store and member | Two machines of three [cannot go on](known-issues-verdicts.md#impossible) otherwise. |
| The trials' folders are in memory; CI runs a sample of `replicas` and `indirect`; `defaults` has 9 workers for 12 | They would make CI much longer, or fail it by the disk's stalls. |
| The slow machines' seeds 2 to 41 | They were an expected failure, and take up to a minute each. |
| `BUG_ONLY_THE_FIRST_ALARM_COUNTS` | spin no longer finds harm in it. We did not try a larger model. |
| Seeds 1212222, 1217136 and 3115212 | They are expected failures that now pass, so their bugs have no fixed scenario. |
