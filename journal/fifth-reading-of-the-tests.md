# A fifth reading of the changed tests

[As before](fourth-reading-of-the-tests.md), a model that wrote none of it read every change to an existing test since a9d8fd78, and then the new protocol code.
It built nothing. It made a few small runs in the simulator, which are named below. Other counts are the authors'.

## Loosened to pass

| change | verdict |
| --- | --- |
| `Eviction.ItsShardIsRebuiltElsewhereWithinThatTime` | **The original was right, and the new one was weaker.** Its 5 s grew by the link's time for whatever the leader had chosen to ship, so a larger mistake earned a longer limit. The change was reverted, **but the system was not mended**: one of its three moments, which passed at a9d8fd78, now fails. The whole body is a strict expected failure, and the ordinary test keeps the other two. That hides nothing, but it is a test lost to an open bug. |
| A move just after a cap | **Its mark was made non-strict** when seed 1 began to pass, which left the bug with no test that shows it. It is strict again, without a lead and over seeds 2 to 9. With the default lead, no seed is known to show it. |
| Takeovers among aggregators, and among hubs | **Weaker, and not listed as such.** They judged only the gateway's gaps, behind a reserve of 0.7 s, so the workers could have stood still for that long. Each now has a twin without a lead, with the old limit. |

## Tests that run only without a lead

| test | is the default covered as strictly? |
| --- | --- |
| All 155 transcripts | **No.** One new story has a lead, and no fault but a freeze. Sweeps draw the default in 8 seeds of 13, but check only the general promises. See below. |
| `SharedSlowLink.MayCrawl...` | **No.** Its last tick would be stored before the cap, so the original could not stay. An earlier cap would have kept the default. The timeout under test does not read the lead, so little is lost. |
| A checkpoint survives its leader though a worker stalls | No, and this is not listed: the expected failure takes the helper's default, which is no lead. Its sibling without a stall has both. |
| `AProcessorThatMakesATickLate...IsEvicted` | Yes. The product rightly keeps such a machine, and a twin demands no gap over 110 ms for 15 s. |
| `test_series.py`, a late tick | Nearly. `test_http.py` traces a longer freeze to its worker with the default, but not through a series' report. |

We played the transcripts with `lead=700ms`, and ignored their printed output. 135 meet every `expect`, and one could not find its scenario in our copy. Most of the other 19 seem to await or hold a tick that the workers have already stepped.
They include those for overflows and for the limit on rollbacks, whose code now reads the reserve. With the fatal tick ten later, stories 430 and 431 pass.
So does a short form of story 07: the run saves the last tick that fits, halts, and goes on when a worker joins. We adapted none of the others. These three are worth keeping as twins.

## Tests that became weaker without an edit

Every limit on a client's gap now has 0.7 s of reserve behind it. `Replicas.Hide*` allow 200 ms, so they would pass if a lost replica held the workers up for most of a second.
Guarantee 31 also holds for a run that has no reserve, and only one of those scenarios puts the run behind. The gaps in the fault trials and in the rebuilds' scenarios have the same slack.
The remedy is a second pass of these with `TICKGRID_LEAD_MS=0`, as there is one with `TICKGRID_REBUILDS`.

We tried three. `HideLostMachinesAtAnyPointOfATick` and `HideLossesOnBothSidesAndInTheTreeAtOnce` pass.
`HideLossesOnBothSidesJustAfter...` fails for 4 seeds of 8, with a gap of a second. We took that for a regression, and were wrong.
In seed 1 the losses cost 227 ms, and the long gap is the test's own pause, which ends 2 ms after it begins to measure. It should wait for a tick first.

## The other changes

| change | verdict |
| --- | --- |
| The small takeovers | Stricter. The old limits stand without a lead, and the gateway's gaps are judged with both leads. |
| `ACheckpointSurvivesItsLeader` | As strict. The leader dies a tick sooner, and it is still checked that the save had not ended. It has both leads. |
| `AnHeirThatDies...`, `ANewGatewayDoesNotGoBack...` | The originals lost their premises to the reserve. Their assertions are the same, and the second still checks its premise. |
| `LargeParts`, `Exchange.APartThatGetsNoTime...` | The originals asserted a deleted rule. The new ones bound the new rule from both sides. |
| `...CarriesALoadToItsEnd` | The original was wrong for some cuts. **Its first bound is up to a quarter looser** for those. A new bound forbids needless chunks, but cannot fail in a run that rebuilds. The bound on repeats is unchanged, so we accept it. |
| `assert_resumed_from_saves`, `see_given_up` | The product changed. Few stores get the allowance that five had, and neither allows a tick before the announced one. `ticks_logged` now reads the logs of replaced disks too, which is right. |
| `AreNeverTheQuorumOfAnyChunk...` | As strict. Both replicas now hold a copy by design, and the writer's quorum still may not be the pair. |
| The checkers of probes and of balance | The originals were wrong. A probe still earns one echo. The checker `not-early` is new, and has two planted bugs. |
| Four planted bugs | Each plants the same mistake in the new lines. |
| The spin models | Every old size and mistake stays. The reserve is checked only at the smallest sizes. |
| Transcripts 15, 17 and 24 | No `expect` changed. 24 no longer passes through a restart with both workers, which is not its subject. |
| A save's third copy, a perimeter upwind, slopes from feet | Stricter: the expected failures are ordinary tests with the same cases. With three stores, story 475 shows that the wait ends after 5 s. |
| Large shards' limits of time | Still strict. It needs two seeds to pass, where it needed one. |
| Observations that now say `erase`, slopes in percent, an ensemble of hotspot | The product changed, and the changelog must say so for the first two. The inputs that were accepted are now tested as refusals, or with the new key. |
| Queries, windows, tight batches, subframes | Only the calls changed, and checks were added. |

## Late changes

| change | verdict |
| --- | --- |
| `not-early` in a run that is restarted unpaced | The checker was wrong: such a run has no due times. Paced runs are judged as before. |
| `LostStores.AreNotBlamed...` | Stricter. The old body runs without a lead. With one, the stores go 40 ms sooner, and it still demands that the checkpoint lost its quorum. |
| `ANewGatewayAnswersNoQueryFrom...` | Stricter. The reserve had taken its premise while it went on passing. It now has both leads. Other scenarios may have lost theirs as silently. |
| `test_files_that_change_as_they_are_read...` | It calls the importer by another name, and demands the same. |
| `FullLinks.DoNotStarveTheSavingWhileTilesMove` | It failed, and the system was mended. The test is unchanged, and the new wait for last copies is bounded. |

## The protocol

We found no sequence that loses data, gives a wrong answer or halts a run. We missed one that a trial on real processes found:
reports that left straight after an event had no pace, so a restarted leader published a tick early. The simulator cannot show that, and a unit test now does.

These are the suspicions that we followed, and why each fails.

- **A trial's copysets replace those of an order that has pairs**, and `location_of` throws. But a trial follows only a failure, and an order after a failure has no pairs. Nothing asserts this.
- **The replicas cut their halves differently.** The middle depends only on sizes that the digest covers. `assemble` checks the cover, the digest and the messages, and a partner's copy with other bytes is not counted as held.
- **A pin is taken or freed while a step's last stages still move tiles.** The outcome is emitted before those, but the loop pins and frees only once the job has ended.
- **A newer version is released before an older one**, as when a snapshot outlives the queries' versions. Its slots pass to the older one if that points to them, and planes that lie apart are compared too.
- **A model writes shared planes.** `Tile::cells()` is the only way to them, and it copies first.
- **A gateway shows a tick of the reserve after a rollback.** It is sealed, so the next generation marks it as a replay, and no input goes into it.
- **A pace of another period holds a gateway's ticks.** The gateway ignores a clock whose period is not the status's.
- **A reader meets a compressed chunk.** All go through `make_dense`, and the decoder checks both sizes.

Two lesser effects are argued, and we did not run them.

**With three stores, a healthy run can announce a save on two disks.** If the ticks leave no slack, a large part is sent at its floor, over 15 s, and the last copies are the second half.
The manifest is logged after 7.5 s, and `lacks_copies` gives up 5 s later, since it counts from then and not from the store's last progress. So for about 2.5 s some chunks of a saved tick have two copies.
The guarantees allow for a copy that is 5 s late, but blame the store. To use `idle_for` there would close the gap.
The trace of the failing `FullLinks` scenario later showed such an announcement. Its remedy leaves `lacks_copies` as it is.

**A death in the last 0.7 s before a pause is counted against a tick beyond the rest.** The count then stays at 1 until the run goes on, and meanwhile a further loss is rolled back and not rebuilt. That costs only time.

## Changed after this reading

`test_series.py` demands that its faults show as gaps of over 800 ms, to prove that they struck. The reserve hid part of one, so that run now has `--lead 0`, with the same assertion. Nobody else has read this change.
