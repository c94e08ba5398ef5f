# A second reading of the tests changed from a567b742 to 2c7b753d

The reader wrote none of them. It judged from the changes and the code, and ran nothing. It did not replay seed 20.

## One objection: the checker `not-early` (`tests/simulation/checkers/pace.cpp`)

**The former floor was wrong for that seed, and hides no bug that the reader can find. But its replacement is looser than it, and looser than the seed needs.**

- The author's fact is right. A new leader owes every tick below the seal limit that it finds (`LeaderContext::must_reach`), so that pause never came to rest and there was no time of a pause to make up.
- But the program does not publish what it owes at once. `Publisher::resumed_clock` paces those ticks, and only makes up as much time as puts the last of them within `furthest_seal` (3.8 s by default) of the resume.
  Its comment names only "a launch with a shorter period"; the branch is also taken by a run that was late. It never moves a due time forward, so guarantee 6 holds.
- By the author's figures, tick 12 came 7.9 s after the resume where the floor asked for 8.0 s. The new floor asks for 2.0 s. So 0.1 s was excused by giving away 6 s, for every later tick.
- It also counts the whole inherited limit, where the program stops at `overflowed_tick`.
- The loosening is narrow. It touches only a resume that comes after a takeover and before the inherited ticks are runnable. A pause that has come to rest, the first pace's floor and earlier resumes' floors are
  as before, so the bugs of scripts 440, 443, 500 and 503 are still caught. The checker is stricter than 3dd28d8b's in every case.

**What would meet it.** Keep the former `owed`. If `inherited_` is beyond it, let that resume's floor be
`{inherited_ + 1, now + std::min((inherited_ - owed) * period_, furthest seal), now}`, which is the program's own bound. For seed 20 that asks for about 5.8 s. This is untried.
Otherwise the journal should say "looser, and by how much", and not "as strict".

**Met since.** The checker has that floor, with 3.8 s for the furthest seal whatever the options, and stops at `overflowed_tick`. Seed 20 passes.

## Accepted

| what | verdict | why |
| --- | --- | --- |
| `test_identity.py`, the unwiped machine | Ordered | Issue 80: "A first start waits for all lasting machines, or for the operator's word." The test begins with three of four. It demands that very reason before it gives the word, and still demands that store 3 is named, that saving goes on and that the folder is untouched. |
| `test_etcd_access.py`, another user | Ordered, and stricter | Issue 80 makes the run's folder private, so the control could not be read. The test now demands that too, then opens the folder and tries all of etcd's own guards as before. |
| `test_amend.py` | As strict | The comparison is still exact, with one new member that must be null. The answer's schema in openapi.json has it. |
| `test_deploy.py`, Prometheus | The test was wrong, and its replacement is as strict | The same two replacements in the other order, so that a folder's random name is not altered. Both intervals still become 1 s. |
| `test_new_weather.py`, weather on trial | Stricter in sum | It gains an exact digest and the order of the tick's inputs. The count within 1% became an overlap of 97%, which is looser on size and stricter on shape. |
| `test_one_good_copy_is_enough` | Stricter | The former case is unchanged, with the same draws. It gains one without the operator's word. |
| `test_fresh_seeds.py`, deleted | Stricter | Its last seed is now the ordinary test `simulation_with_rebuilds_920004368`, which must pass. |
| Planted bugs `input-on-a-timer`, `input-before-seal` | As strict | The same mistakes, and both patterns match the source. |
| `replica_agreement.pml` | Stricter | Where the doubt begins beyond the records it checked nothing, and now checks the last record. |
| `test_old_witnesses.py`, `test_unsteady_leaders.py`, `dispute_test.cpp`, `overview_test.cpp` | As strict | They only gain tests. |

## `test_sigterm_saves_the_tick_and_the_run_goes_on_from_it`, changed in 265014b4

**Ordered, and it hides no bug, but it covers a little less.** The former test demanded that a restart with a period of an hour publish its next tick at once, which is the bug that issue 83 orders fixed (K58).
The new one demands the opposite. It keeps the input's tick, the exit code and the message in both launches, and adds that ticks 1 and 2 are then new and no replays.
But the second SIGTERM now finds nothing unsaved, so nothing shows that a *resumed* slow run saves a later tick on SIGTERM. A further launch with a period of about 5 s, which waits for tick 1 and demands "resumes after tick 1", would restore that.
