# A second reading of the changed tests

A model that wrote none of them read every existing test, checker, transcript and planted bug that the fixes of the losses, amending, the pace and the weather changed, from e4bba902 on, and the changes to the guarantees.
It judged from the changes and the code, and ran nothing. Transcript 475 and the recorder of the fault tests had another reader.
It then read the changes that answer its objections.

"Ordered" means that the issue itself asks for the behaviour that the test now expects.

## Objections

| what | the objection | what would meet it | outcome |
| --- | --- | --- | --- |
| The exception for etcd going back | "Under `up` one is enough" leaves the loss by an empty disk and a restored volume in place where the stores share a host, and lists it as proved. The words "with no majority empty" went too, though the program still ensures that. | Ask the operator there too, or list it as a bug with an expected failure. Put the words back. | Met in the documents. **The loss is not fixed**: it stays open as K71, with an expected failure. |
| Guarantee 32 | "No tick in doubt is saved" became "stays saved", while K3 is open. | Keep the former promise, and add the withdrawal to it. | Met. |
| `resumes_rightly` in `replica_agreement.pml` | It reads the record before the first doubted tick. If the doubt begins beyond the records, there is none, and it checks nothing. It used to check the saved tick. Elsewhere it is stricter. | Read the last record that exists and is not doubted. | Met. It is now at least as strict as before. |
| Transcript 24 | It failed, and a heartbeat is now dropped to restore its former timing. Nothing shows that the run still saves every tick that fits if the leader hears both overflows. | Keep that story too, with the same last expectation. | Met by `24-earlier-overflow-heard`, which saves the same tick. |
| `test_a_forecast_takes_weather_in_place_of_that_which_is_to_come` | Keeping the later forecast in the log is ordered. But an exact check that it has no effect became a count of burnt cells within 1%, and wrong weather can burn as many. | Compare the fires cell by cell, and check the order of that tick's inputs. | Met. The digest must equal that of a log without the former forecast. Against weather that is bound only once, the shapes must overlap by 97%, since a new period moves the front a little. |
| Guarantees 19 and 8 | They understate when the operator is asked. Beside an empty store of three, one restarted machine suffices, as transcript 111 shows. Two lost disks of four or five need the word after a power cut. | Say so. | Met. |

## Accepted

| what | verdict | why |
| --- | --- | --- |
| The checker `saved` | Looser, and rightly: the checker was wrong | A listed store may remove a file only until its first word that it holds it. Three other synced copies, two of them lasting, are still demanded. Transcript 529 has the story. |
| The checker `not-early` | Stricter | Replays are no longer excused, and the first pace and each resume bind all later paces. |
| The simulated operator replaces lost stores sooner | Ordered | It does so only once fewer are left than must witness their retirement, and only if the run has halted for them. It takes that number from the program, so transcripts 520 to 523 and the wide-quorum scenarios have to guard it. |
| The simulated operator gives the word beside an empty store | Ordered | Only if another store has lost power and the two could hide an entry. One lost disk of four or five is still no excuse. |
| The simulated disk | As strict | It gains a capacity, and a full one reports no room. |
| Planted bugs `status-goes-back`, `input-on-a-timer`, `input-before-seal` | As strict | The same mistakes in moved code, for the same checkers. |
| `test_replicas_that_differ_halt_the_run_and_leave_no_trace` | The test was wrong, and its replacement is as strict | The order's own time counted towards the drop of the late replica. No assertion or limit changed, and a wrong tick must still be published. What follows a drop has its own expected failure. No test now has a late replica that is wholly silent but not dropped, and that deserves a scenario. |
| `test_one_good_copy_is_enough` | Ordered | Its damage, seed and checks are the same. Two damaged witnesses of four confirm nothing, and it demands that very reason before it gives the word. At the reader's request it gained a case with one damaged witness and no word. |
| Transcripts 111 and 392, and six cluster tests that now give the word | Ordered | Four cluster tests and transcript 111 have an empty store of three. The rest begin without a lasting machine. Each demands the reason, or has a transcript that does, and keeps its other checks. |
| Transcripts 192 and 201, two `Custody` scenarios, `WideQuorum` | Ordered | Half of the stores no longer retire the rest. They now demand the wait, and then a store's return or `forget`. The scenarios' 60 s are unchanged in sum. 17 of 40 may be lost, not 19, and a new scenario demands the wait at 18. |
| `test_new_machines_begin_no_run_while_a_lasting_one_is_late` | Stricter | One late machine must hold the run, where three did. |
| Transcript 16 | Ordered | It demanded ticks before they were due. Published ticks must still be replayed within a second, and the rest are bounded from both sides. |
| Transcripts 17, 31 and 231 | As strict | Only their printed output changed: another tick, one more retry, the other replica. |
| The two `Stall` scenarios about alarms | Ordered, and stricter | A restart must now begin at tick 0 after a doubted save, and after the saved tick otherwise. |
| The cut path within a crew | Stricter in sum | Each age is a case with the same limit. Only those that pass with some seeds are not strict. An ordinary test now bounds all four. |
| `test_fresh_seeds.py`, deleted | Nothing lost | Its marks were not strict. Three seeds became transcripts that pass, two became strict expected failures, and one is a known issue with its own test. The last is an ordinary test, though a changed protocol gives it another story. |
| `RehearsedKeys` | Went with its class | `InputInParts` checks that a retry crosses the link once, and that another body is weighed anew. |
| `test_the_retry_of_a_large_input_keeps_its_answer`, `test_a_late_repartition_or_drain…`, `Codec` | Stricter | They only gain cases. |
| `test_frozen_runs.py` | As strict | The comparison is still exact, with one new member that must be null. |
| The fixtures for Slurm, the browser, the operator's word, `PacedRun` and `ThreeStores` | As strict | They gain options, and keep their defaults and limits. |
| All other changed files | As strict | They only gain tests. |
| The script that showed an amendment forgetting a refusal and a pause | As strict | It waits for one trial of the observation, since there is now only one. Its fault and verdict are the same. Only its first form was seen to fail on the former program. |
| Guarantees 4, 7 and 8: an alarm withdraws ticks | The price of a fix | Otherwise a wrong tick would stay saved. |
| Guarantee 14, and the quorum of the stores | Weaker, and ordered | The cost is in [changing the witnesses](changing-the-witnesses.md). |
| Two copies of a saved tick | Narrower than before | It still counts a far slower store as stuck, which the issue does not name. |
| Guarantees 17, 24, 36 and 37 | Weaker in words only | They take in limits that the manual had elsewhere, and the open bugs stay marked. |

The tests that changed after the first run of CI have [a reading of their own](second-reading-of-the-mends.md). Its two objections are not met yet.
