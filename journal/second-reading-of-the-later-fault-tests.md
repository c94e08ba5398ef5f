# A second reading of later changes to the tests

A test that is itself wrong may be replaced only by one as strict, and somebody else must check that. So, [as before](second-reading-of-the-fault-tests.md),
a model that wrote none of them read every change that the next fixes made to an existing test. The Makefile and `.ci` are unchanged.
It ran nothing, so it does not know whether the restored tests would pass. It judged new tests only where they replace old ones.

## Weaker than before

The worst come first.

| test | what changed, and what that could hide | what should be restored |
| --- | --- | --- |
| `test_large_wildfire_inputs_hold_up_no_tick` | This expected failure was deleted with [its fix](bugs/bug-large-inputs-in-one-tick.md). Its successor demands only that simulated inputs get different ticks. It has no wildfire, no pause and no limit of time. A worker that is still held up by adding all ten perimeters to its model would pass. | The old test, as one that must pass, with its 1.5 s for each tick that has an input. |
| `Vetting.ATrialDoesNotStepAllTheEarlierInputsOfItsTickAgain` | It was rightly dropped, since it demanded [an unsafe shortcut](bugs/bug-second-input-of-a-tick-untried.md). But [the slow vetting](bugs/bug-sound-input-on-a-busy-host.md) is back wherever inputs still share a tick: in an unpaced run, in the last tick, and for inputs of up to 4 KiB. No test shows that. | The count of steps as an expected failure, and a known issue. |
| `test_a_repartition_is_done_once_whichever_gateway_gets_its_key` | It came and went among these changes. The unit test in its place is handed the number, so nothing would notice if the `Idempotency-Key` header were ignored. | A test over HTTP that sends one key twice. |

## Easier or different, with a reason

- `test_a_replaced_machine_stays_out_of_etcd_though_the_leader_has_its_old_address` demands more, since it adds a cut. But it now hands etcd's lead over, after two members
  [once elected nobody in 90 s](bugs/bug-replaced-machine-evicts-its-replacement.md). That election was not its subject, but the stall is unexplained, and deserves a test of its own.
- `test_threaded_workers_keep_to_a_tight_memory_limit` has 72 MiB for 80, [after it failed](bugs/bug-tight-memory-trial-just-fitted.md). It was wrong to demand that a run which fits should halt.
  Its demands are the same, within less memory, so it is as strict. Only the simulator now has a fire that just fits.
- Seed 163 of `--large-inputs` had ceased to show its bug. The scenario in its place also forbids a rollback, and is said to fail without the fix. It sets no limit to the gap between ticks, which is 14 s.
- `Custody.ACopyThatIsNoLongerListedSavesTheTick` fails a disk where it paused a store, since a silent store now stays listed. Its demands are the same, and transcript 374 has the silent store.
- Transcripts 15, 17 and 24 wait until their save is witnessed, and not for its answer, which now comes a heartbeat later. That save only sets the scene, and what they expect is unchanged.

## Checked and sound

- **Stricter:** the simulator's `CopiesChecker`, which counts only listed copies; `assert_resumed_from_saves` with under five stores; `FarTooSlowLink.ThatTheGridNeedsCarriesALoadToItsEnd` in a run that rolls back;
  the brittle model; the Slurm job that keeps its settings; and the input that is acknowledged while a final snapshot is written.
- **Moved from the known issues, as strict or stricter:** the retired store's copy, which is transcript 374 step for step, and the options beside `--moved-from`.
  The joiner's test demanded one way to follow an address. Its successor changes the address of the only worker, and demands that the run goes on.
- **As strict:** trials look for spares after the warm-up, but for one wildfire that needs them sooner. The other importer's test has a second case. The filter of `rebuild_tests` leaves out only two new expected failures.
- **Following the product:** the uploader's empty part after a refusal, and the build's id in `test_upgrades`.

## The changes after those

Another model that wrote none of them read these changes, and also ran nothing. The Makefile and `.ci` are unchanged. Two tests are weaker, and one is only partly restored.

| test | what changed, and what that could hide | what should be restored |
| --- | --- | --- |
| `test_a_member_of_etcd_behind_a_slow_link_gives_up_the_lead` | This expected failure was deleted with its known issue, though in one trial of [the fix](bugs/bug-bad-member-leads-etcd.md) the lead had not moved within its 10 s. Its successors hand invented times to the rule. Nothing would notice if the supervisor never asked the rule, or if real calls never met it. | The old test with its 10 s. Until it always passes, it is an expected failure that is not strict, and a known issue. |
| The simulator's `saved` | It was wrong to forbid giving up [a checkpoint that was never announced](bug-unannounced-tick-halts.md). But with five stores it now only repeats the demand that no run resumes from before a tick that was called saved. So a loss is still caught, but a leader that gave up a sound checkpoint at every recovery would pass. | The demands that the checkpoint which remains is the announced one, and that some chunk of the other was out of reach. |
| `test_large_wildfire_inputs_get_a_tick_each` | It brings back the wildfire and the pause, but has four perimeters for ten, and still no limit of time. | The 1.5 s for each tick that has an input. |

- **Easier, with a reason:** `late-worker` allows the new `PathProbe`, twice between heartbeats on each path, and one echo of each. It does not limit for how long. Its other limits are the same.
- **Wrong before, and as strict:** `test_replicas_that_differ_halt_the_run_and_leave_no_trace` allows [the old alarm while a start waits for etcd or a leader](bugs/bug-old-alarm-in-a-slow-start.md).
  The alarm and the generation must be the old ones, and no tick may be known, so a new alarm still fails it.
- **Moved from the known issues, as strict:** the strip beside a firebreak, and the false alarm within a leap. The replica that cannot load is stricter, with 400 ticks for 40 and no new generation.
  Its case with a sound new partner remains an expected failure.
- **Different:** seed 5008192 gave way to `StuckWriter.IsNotExcusedByALinkThatWasSlow`, which must pass, and also demands exactly one eviction.
- **Stricter:** `test_trees_in_feet_are_not_taken_for_decimetres` has two more cases, and the model of `Vetting` throws for inputs of more ticks.
- **As strict:** the planted bug `cut-worker-is-kept` disables both ways to find such a worker, and `progress` must still catch it. The test of a worker that cannot load keeps its twelve terms of 15 s.
  The filter of `supervisor_tests` leaves out only two new expected failures. `NeedsEachOfItsPartsOnceAndInTime` searches for an observation of two parts, and demands the same of it.
- **Following the product:** the tests' landscape has trees of 27 m for 7 m, since [low classes no longer give a unit](bugs/bug-classes-of-feet.md). The test of marks for no data keeps its trees below the mark 255, and states their unit once the mark is declared.

The expected failure of etcd's leader behind a slow link was then restored. The other verdicts stand.

## Three more, against 1e806276

A third model that wrote none of these changes read them, and ran the two scenarios.

| test | verdict |
| --- | --- |
| `OneCoreMachines.AFrozenMachineReceivesLittleFromRouters` | **Weaker.** It was right not to blame its victim for being a hub: the 22 parcels are of three flows that begin after a move, in the run with no freeze. But it then counted no hub's parcels at all. Copies of them, detours that the freeze causes, and [markers that all go through hubs](one-core-costs.md) would have passed. |
| `BusyCluster.NoWorkerRunsAwayWhileFiresSpreadFast` | **Stricter.** The plan, the checker and the first seed are the same, and the second must pass too. It catches its planted bug. |
| `test_fault_cut_paths.py` | **As strict.** The file is unchanged, and so are the helpers that it imports. The harness now also reports a wrong tick in a trial that has failed otherwise. |

## What was then restored

- **The frozen machine** is excused only the first copy of each parcel that it passes on, and is charged the mean of all workers instead, which is 3. The old comparison with the run that has no freeze is back, with nothing excused.
  We first excused only flows that the victim had carried before the freeze, which failed on those three. The margin is still thin: seed 1 has 4 more messages when frozen, and 5 fail it, as with seeds 2 and 4.
- **`saved`** demands that the checkpoint which remains is the announced one, and that some chunk of the other was out of reach. Each of that chunk's stores must have been silent to the leader, restarted, or said that it lacks the chunk.
  Only 2 of 2,300 seeds with `--many-stores` get there. So `LateThirdCopy.ARollbackResumesFromTheCheckpointThatAwaitsIt` has a checkpoint that must be kept, and catches the planted bug `sound-checkpoint-given-up`.
- **`test_large_wildfire_inputs_get_a_tick_each`** has ten perimeters again, and 1.5 s for each tick with an input. That is now each worker's processor time, of which a tick takes up to 0.32 s. It would miss a worker that only waits.

The model that made these three changes is the only one to have read them.
