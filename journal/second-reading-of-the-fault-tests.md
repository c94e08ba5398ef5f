# A second reading of the changed fault tests

When a fault test fails, the system is to be fixed. A test that is itself wrong may be replaced only by one as strict, and somebody else must check that.
So a model that wrote none of them read every change that the first fixes after 1e806276 made to an existing test, in `tests/faults`, `simulation`, `spec`, `known_issues`, `cluster` and `transcripts`.
The Makefile is unchanged. It ran nothing, so it does not know whether the restored tests would pass. It did not judge new tests.

## Weaker than before

The worst come first.

| test | what changed, and what that could hide | what should be restored |
| --- | --- | --- |
| `test_the_sent_log_gives_way_to_tiles` | After a failure, its fire was made to grow more gently. The [cause](bugs/bug-embers-scatter-after-vetting.md) is the product's: the leader halts a run that fits, on its forecast alone. That is not fixed. | The old fire. Until the leader is fixed, keep it as an expected failure beside the gentle one. |
| The simulator's `CopiesChecker` | No store could delete a needed chunk. Now it may if three others have synced it. Surplus copies need an excuse, but this one is too wide: it asks neither whether the log lists the deleting store, nor whether the other copies are listed and sound. The deletion of a listed copy could pass, in every simulation. | Excuse only a store that the log does not list for the chunk, and count only the copies that it lists. |
| `test_slow_exit.py` | 18 s from the signal to the exit became 25 s from the end of the drain to a message, after a failure under load. The drain and the exit have 240 s each. It still catches the ten looks, but not a slow drain or exit. | 18 s from the signal to the exit, with `first_call_on_processors`. Keep the new check of the exit status. |
| `test_a_strangers_endless_request_is_not_waited_for` | The link had to be closed after 3 s, and now within 240 s. The mark of an expected failure went in the same commit. A guard that waits out its 10 s for a handshake passes, which is what the name forbids. | 3 s, as in its twin in `test_etcd_access.py`. If 10 s is the design, say so, and demand a limit near that. |
| `test_heads_stay_for_the_save_though_each_sync_takes_a_quarter_of_a_second` | It showed its bug with one gateway. In its new file it gets `init`'s three, since the fixture of `test_endings.py` does not reach it. A node that hears no gateway is the harder case. | `gateways=machine_name(0)`. |
| Seeds 5002384 `--spot-stores` and 5011869 `--branches` | No test names them now. The first has a unit test of the aggregator in its place, which does not show that the cluster gets on. The second has a scenario that is expected to fail. | Replay both: the first as a test that must pass, the second as an expected failure. |
| `test_a_slow_machine_is_relieved_in_time_whatever_the_seed` | Seeds 2 to 41 were dropped, as they took too long. One to four remain for each scenario. It is an expected failure, so CI loses nothing, but the bug could seem fixed once those seeds tell other stories. | The whole range, one case for each seed, at the latest before the mark is removed. |
| `BUG_ONLY_THE_FIRST_ALARM_COUNTS` | This planted mistake was removed, because spin [no longer finds harm in it](bugs/bug-resumed-from-a-doubted-tick.md). The leader still takes the earliest tick of all alarms, and a resume depends on that. The rule may be needless now, or the model too small. | Try it at a larger size, or add a scenario in which a second alarm doubts an earlier, saved tick. |
| The script of [the member that missed the founding](bugs/bug-member-misses-the-founding.md), as adapted to the fix | It lifts the fault if no run has begun in 30 s, whatever the reason, and the start has 90 s for 60. The fix makes some such step necessary, and the final demand is the same. But a faulty build that starts slowly passes too. | Before lifting the fault, demand that the status says "waits for etcd at" that machine, and has no tick. `test_no_run_begins_while_a_member_has_missed_the_founding_of_etcd` does so, with another fault. |

## Easier or different, with a reason

- The wildfire of `test_one_replica_fails_and_protection_returns` got a higher priority [after it failed](bugs/bug-starved-trial-loses-its-pairs.md). Its demands are the same, but its conditions are easier, and the product is unchanged.
  The split that gains nothing and is not undone deserves an expected failure.
- The `machines` fixture now gives `init`'s gateways instead of one. That is what users get, but most cluster tests no longer cover a lone gateway. Those of `test_endings.py` keep it.
- `test_a_forced_model_never_contradicts_a_published_tick` was replaced by an exact test of [a weaker promise](bugs/bug-forced-upgrade-halts.md).
- An interrupted snapshot resumes only with `--tick`, and a refounded etcd needs the operator's word. Both follow fixes, and the data is checked as before.
- `test_late_order.py` and `test_old_witnesses.py` show what remains of their bugs. Tests of their old cases must now pass. The late order's has gained 0.1 s before the resume, so closer orders are not tried.

## Checked and sound

- **Stricter:** `test_etcd_rot`, `test_etcd_access`, `test_etcd_votes`, `test_http`, `test_map`, `test_libraries`, `test_frozen_runs`, `test_fault_slow_machine`, the judging of unclosed records, `LateWorkerChecker`, `nodes_test.cpp`, and the `shows` of expected failures.
- **A retry gone or a limit tightened, beside a higher priority:** `test_input_limits`, `test_next_gateway`, `test_endings`.
- **Moved from the known issues, as strict or stricter:** the false applied index, the blamed stores, the stale leader, the unseen namesake, the stops after an alarm and with no room, the two endings without a gateway,
  the two hopeless links, the load over a slow link, and the guessed units. The one-way trickle is unchanged too, but runs only in `restless`, so not in a run that rebuilds.
- **Following the product:** the rasters and weather files that are now refused, `test_landscapes`, `test_removal` (`init` refuses etcd on machines that may vanish), etcd's least version, exit status 3, and the wildfire's digest, which was not recomputed.
- **The same fault, kept possible:** transcripts 161 and 163 and `ACopyThatIsNoLongerListedSavesTheTick` hold back the word that a copy is surplus. The planted bugs follow the code.
- **Wider:** `test_fault_spares` and `busy_cluster_test.cpp` allow for an heir only in runs that rebuild. `test_fault_rebuilds` has three gateways. The simulated scrub goes on, as the real one does. Both changed spin models keep their assertions.

## What was then restored

The sent log's fire, the 3 s of the endless request, and the single gateway of the slow syncs are as they were. The exit within 18 s is an
expected failure again. The simulator lets a store delete a needed chunk only if the log does not list it there. The other rows stand.
