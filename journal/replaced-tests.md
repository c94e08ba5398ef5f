# Tests that were replaced or narrowed

A fault test that fails calls for a change to the system. If the test itself is wrong, its replacement must be as strict,
and somebody other than its author must check that. These are the verdicts, made from the history.

## The memory tests' sizes

*Size the memory tests by the stated bound* changed 8 workers of 64 MiB to 7 of 96, for 122 MiB of state.

**The original was wrong, and the replacement is as strict as the requirement.** Workers may use 2.5 times the state and 48
MiB each. For eight that is 689 MiB, and the test gave them 512. Seven may use 641 and get 672; six would be allowed 593 and
get 576, so seven is the fewest that can be demanded. Peak resident size is still compared with the limit, with no slack.

But both versions press on the limit only by gentle growth. Four other ways did not hold: see [memory.md](memory.md).

## Two lost disks of etcd

`test_two_lost_disks_halt_etcd_until_one_is_found` replaced a test that `etcd --force-new-cluster` on the last disk loses
nothing. That one was never committed, so only [its author's account](etcd-membership.md) could be checked.

**The original was wrong.** A write is acknowledged once two members have it, so the third may lack it, and no system can
then produce it. `test_a_forgetful_member_and_a_lagging_one_elect_nobody` builds just such a member.

**The replacement was not quite as strict.** It makes the same demand of etcd, but would have passed had the run begun again
from tick 0. It now demands that the run resumes after its saved tick. A new test loses all three disks, and demands a halt
that publishes nothing and leaves the stores' chunks alone.

## The simulator

| change | verdict |
| --- | --- |
| An answer from the tick just loaded may name the epoch that follows it. | **The test was right.** A client was told an epoch that had not begun at that tick. The manifest now keeps the tick's epoch, and the checker is as it was. |
| etcd goes back only past entries that a majority of the stores has witnessed. | **The test was right**, and has since been restored (below). Strictness was lost in a second way too: an input acknowledged without witnesses would only have made the storm skip the fault. A checker now demands the witnesses at each acknowledgement, and a planted bug shows that it can fail. |
| Once etcd has gone back, no store's disk is harmed, and stores may remove what the shortened log lists. | Sound. The witnesses are then the only evidence, and the removals were ordered by the true log. |
| No more than a minority of the stores is destroyed. | Sound: the requirements ask for a halt without a quorum, and the simulator demanded progress. |
| A store and a whole checkpoint are never both destroyed. | Sound. Waiting for a store that may have the last copy is right. |
| A folder is synced when a store starts. | Sound: `src/runtime/disk/folder.cpp` does so. |
| An archive's last copy is spared only among the stores that the log names. | Sound. The checker had the mirror of that mistake, counting copies on any store towards a quorum; it now counts the named ones. |
| Scarce memory went from 0.4-4 MiB to 0.3-1.5, grids grew, clocks may be suspended, and a worker may be stopped before the first tick. | All stricter. |

*Rely only on log entries that a majority of the stores has witnessed* then mended the system, and undid three of these
narrowings: etcd goes back anywhere, and stores and checkpoints are destroyed as at first. By their diffs, that commit and the
next are **stricter**. Their one concession is sound: a run that has halted for want of stores, and says so, is given empty ones.

**What no narrowing had touched, and was missing:** no fault lasted over 6 s, but a leader gives up on a store after 20.
Keeping all the stores of one chunk away for 30 s failed 10 seeds of 1,472: see [lost-stores.md](lost-stores.md).

## Changed during this check

- Seed 869 failed for progress while publishing a new tick every four seconds. The largest grids, added later, had kept the
  simulated step time of the small ones, and outlasted the limit of 600 s. Their steps are now four times as quick. No limit
  or checker changed.
- `test_an_old_disk_is_left_out_when_all_start_again` failed once, because a member came back with a new identity after a
  run of under half a second. We take it that it had not been stamped yet, and rejoining is then right. The fixture now waits
  for the stamps, as two tests beside it already did. No assertion changed.
- Seed 200074, one of 8,000 fresh ones, failed because etcd had gone back and the run "never said so". The run had finished,
  so the simulation ended with the storm, while the only coordinator was still down. The alarm is now given the same 60 s
  as all other progress, and in that seed it comes.

A third reader checked the first and the last of these from their diffs, and found both sound. In seed 869 the modelled stepping alone
took longer than the limit, so no system could have passed; the price is that ticks of several seconds are now rarely simulated. In seed
200074 the alarm is still demanded. The second was later overtaken by the rewrite in [etcd-membership.md](etcd-membership.md).

## Changed while mending what the audit found

This section and the next two were checked by a reader who wrote none of the changes.

| change | verdict |
| --- | --- |
| `test_a_member_that_dies_...` allowed a new identity after a kill, and now demands the old one. A new test demands a new one after damage. | **Stricter.** The original accepted the wiping of a good disk, by which one restart and one lost machine ended a quorum. Both still demand that no write is lost. |
| `assert_right_so_far` waits until the status has a `tick`. | Sound. It is null while a new gateway cannot know it; the wait is bounded, and the comparison is the same. |
| Of an old disk and a lagging one, only the old must now say that it waits. | Sound: the lagging machine knows its own disk. The saved tick is still demanded, and `tests/faults/` has the case in which both have rebooted. |

## The simulator, once etcd could go back anywhere

| change | verdict |
| --- | --- |
| `amnesia` demands a halt only if a majority of the stores had witnessed a lost entry. | **Stricter.** Those were the only cases that it ran before. In the others a run that goes on must keep every promise, and `replay` and `saved` have lost their exemptions. |
| No halt is owed if a repeated write brings the lost entry back. | Sound. Index and hash must both match, so nothing is lost, and a later witnessed entry is still owed its halt. With the leader's check taken out, 136 of 300 `--amnesia` seeds fail, 43 of them by this checker. |
| After an alarm, the reference takes the witnessed inputs from before, or the log's if it has as many. | Sound. The original failed runs that halted and then rightly went on. One list must still explain every tick and answer, and hold every input that was acknowledged or listed. |
| A simulated operator replaces lost stores. | Sound, since it acts once, after 30 s without progress, and only in the documented cases. But it was **too lax** in taking any reason in the status. The reason must now name the stores; 2,000 seeds pass, and 2,000 with `--amnesia`. |
| A barred worker, workers in reserve, a status that never goes back, and no good input refused. | All stricter. The barring keeps three workers in the cluster, so it does not test a run that cannot do without the barred one. |

One looseness remained: once etcd had gone back, an alarm of any kind was accepted. It must now say that etcd has lost an entry, or that
the log has forked.

## The black-box suite

The first versions were never committed. These verdicts rest on the present tests, the reports of earlier runs and their author's account.

| change | verdict |
| --- | --- |
| With every copy of a chunk destroyed, it demands right ticks from an older checkpoint, not a halt. | Sound. No system can resume from that tick, and what can be recomputed should be. The waived check also held that no tick is saved before it is published, which this one test need not have given up. |
| Clock jumps come from `unreliable.c`, not libfaketime. | Sound. The jumps are the same, the test shows that they took effect, and it still found the certificates' fault. The hang was not reproduced, but its explanation fits: Asio arms a timer that is due with an absolute monotonic time, which no real jump moves. |
| Each doctored history is judged by its own truth. | Sound: that is how a real history is judged. |
| `test_the_cluster_splits` demanded progress on two of four stores. It now has five. | **The original was wrong**: half is no majority, and the requirements ask for a halt. It did pass before the stores had to witness the log, which is a price recorded in [witness.md](witness.md). It still demands progress where there are quorums, and now a halt where they are on opposite sides. The even split had been dropped with it, and is back as `test_an_even_split_halts`. |
| Wildfire's inputs and windows follow the example's first ignition. | Sound. The example had shrunk, so the old place was off the map and 400 was the right answer. No check changed, and an answered input is still demanded. |

## After the sweep of 100,000 seeds

The `saved` checker no longer takes an entry that etcd applies a second time, after going back, for the run resuming (seed 161843). A
second reader confirmed that nobody resumes in that seed, and that with `amnesia-unnoticed` planted, both versions fail the same 3,844 of 8,500
seeds. One gap was found by reading: a *living* leader that repeated a restart byte for byte, and acted on it, would have escaped this
one check. The writer must now be dead.

## Races, found by freezing processes at random

Each process of the cluster tests, pytest's too, was frozen about every 8 s for up to 0.7 s, with the runs' folders in memory.

| change | why |
| --- | --- |
| `test_moves_are_explained` has a fire 16 times as large, and no balancing. Its assertions are the same. | It demanded that a drain be timed. A worker leaves before it hears that its last slice has arrived, and this one's share could be a single slice. docs/http.md now says so. |
| None, for `test_a_cluster_that_is_stopped_saves_and_resumes`. | **The test was right.** A pause cut short the time for which a `node` stays after a stop, and another machine never learnt of the stop. |

`test_an_old_disk_and_a_lagging_one_wait_for_the_newest` failed once without any freezing, on a loaded machine. **The test was right.** A
`node` that was started just after a kill got its folder's lock, found etcd's port still in use, and refused to start. It now waits up
to 2 s for a port, as it did for the lock.

## A second reader, on all that changed after 88f2912

The reader wrote none of these changes, and judged them from their diffs.

| change | verdict |
| --- | --- |
| `test_moves_are_explained` drains a larger share. | Sound. The original demanded the timing of a slice whose source has left, and no answer depends on that. The assertions are the same. A drain of one slice is no longer looked at, nor one while balancing is on. |
| The test of tokens listens on an address of its own, which it names as a machine. | **Strictness was lost, and is restored.** It had been the only proof that a certificate holds for 127.0.0.1 when no machine has that name. A handshake under that name now shows it. |
| The four tests of etcd's old disks share a fixture, and two tests of stores a function. | The same steps, in the same order, with the same limits and assertions. |
| `await_exit` forgets a node only once it has ended. | The same demand. A node that overstays is now killed afterwards. |
| A missing scenario no longer skips a fault test. | Stricter. |
| Only a dead leader's echo is excused, and only an alarm that names the lost log. | Stricter. The entry that clears an alarm is no longer judged as one, and so can no longer stand in for an alarm that is owed. |
| Burrows import pages, and their workers get a fifteenth more memory. | Stricter. The pages take a sixteenth of the whole, which leaves the tiles what they had. |
| Where memory is scarce and the land small, the heaviest rate of embers is 65,536, not 6,000. | Stricter. 6,000 is still drawn everywhere else. |
| Warped landscapes include aspects, and a fifth coordinate system. | Stricter, with the same tolerances. Fuel is now resampled to the nearest, but is the same everywhere. |

## Strangers shared one folder

`test_strangers_are_refused` started stores of three different runs on the same folder, and waited for each to log a refused link. Once
[folders named their owner](folder-owners.md), the second store refused the folder and never dialled. Each stranger now gets an
empty folder, so that its link is still what is tested. The assertions are unchanged.

## A second reader, on all that changed after 063af41

The reader wrote none of these changes, and saw the tests' diffs and the documents, but not the code.

| in `tests/faults` and `tests/cluster` | verdict |
| --- | --- |
| The unpaced trials no longer wait for a shared-memory ring, and two are renamed. | Sound. The rings are gone, and the faults, their timing and their limits are the same. |
| The hostile member sends its false words and its garbage over TLS, not through forged rings. | **Strictness was lost, and is restored.** The original proved that its garbage was read, by demanding that a forged ring be taken up. The replacement demanded only an answer to its hello, which a refused hello gets too. It now also demands that a link with that hello stays open. That a malformed hello must end its link is stricter than before. |
| Each stranger has a folder of its own. | Sound. The original fails on the new program because the second store refuses the first one's folder, as is now promised. The assertions are the same. |
| Every fault trial, and two golden tests, pass `--use-all-workers`. | Sound. An unpaced run now keeps spares too, and the flag keeps each worker that a test counts on in use. But no fault trial now runs with spares. |
| etcd's members are called with the run's certificate; `Cluster` and `Machines` take another program. | The same demands. The other changed files only gained tests. |

| in `tests/unit` | verdict |
| --- | --- |
| `chute_test.cpp` and `AFastSpellShowsAtOnceIfSpellsAreFollowed` are deleted. | Sound if what they tested is gone. The documents say so of the rings, and do not mention the timer's option. |
| `EveryTickIsTheReferences...` runs on 1, 2 and 7 threads; compaction must free its pages; an etcd member without a quorum is also asked directly. | Stricter, although a shard is now always given its messages before its moved tiles, where the two were shuffled together. |
| A huge window is refused only once all owners have counted; many owners start with a smaller share; a worker without room has a refusal of its own. | Sound. They follow docs/http.md, and `test_memory.py` demands the 503. |
| `RefusesATileTwiceOrDamaged` gives its tiles to `load`, not to `accept`. | **Narrower.** A moved tile now arrives by `adopt_tiles`, and no unit test gives that a repeated or a damaged one. |
| `MessagesForVeryManyBlocks...` sees that the outbox is full, and flushes it itself. | **Narrower.** The outbox used to decide to send. This test no longer shows that a full one is flushed. |
| `AsksForWhatIsNeededFirst...` passes a list that begins with the needed page. | **Narrower.** The original named that page last, and so showed that it is moved to the front. |
| `KeepsSlicesWithinBothWorkersBudgets` turns off the allowance for an overloaded source. | **Narrower**, because the rule changed. A new test bounds the allowance where both budgets are equal. None has an overloaded source and a target with a smaller budget. |
| `GivesEachWorkerLoadInProportionToItsThreads` allows 4% too much, in place of 7% either way. | Stricter above, but **without a bound below**: the worker with one thread may now get nothing. |
| `Spares` no longer demands that an unpaced run use every worker. | Sound, because the rule changed. A new test demands a count whose tick is within a tenth of the best. |
| All others. | New names and signatures, with the same or tighter bounds. |

Each of the five narrower unit tests was then given a companion that makes the missing demand, and the timer's test came back with its option.
A further reader, who wrote none of them, then checked these additions and the simulator's changes.

| change | verdict |
| --- | --- |
| The companions for a moved tile, a full outbox and an overloaded source. | Strictness is restored. |
| The one-thread worker must get 90% of its share, where it was 93%. | **Still narrower.** |
| The companion for the page that is needed first. | Restores only part of the demand. |
| A suspension that stops the clock no longer hits a process while one of its jobs runs. | **Narrower.** That combination is no longer simulated. |
| The scenarios of slow machines. | They run with one seed only, and the slow disk's demands nothing of gaps, lag or the saved tick's age. |
| `ACappedLinkIsNamedAndRelieved` went from 8 MB a machine to 32, and from a watch of 35 s to 12, after it had failed. | **The test was right, and was weakened.** With 12 s, its limit of 40 s on the saved tick's age cannot be reached. Both stricter forms are back as disabled tests, and **both fail**: see [slow-machines.md](slow-machines.md). |

## The simulator's capped link

No test changed, but the link under `ACappedLink...`, the two tests of long-lasting gaps, and the storm's slow link did.

**The original was wrong in both directions.** It fixed each message's arrival when the message was sent. It charged a new
message for the time that other connections would stay busy, which already included their waiting for each other, and so it lost
capacity. And a message was never delayed by those sent after it, so for a while the link also delivered more than its rate. A
first correction kept the rate in the long run, but still fixed each arrival in advance, and was rejected as more lenient than a real link.

| at 1 MB/s (`world_tests/network_test.cpp`) | a real link | the original | the first correction | now |
| --- | --- | --- | --- | --- |
| 300 messages on 12 connections, 13.29 MB in all, end after | 13.29 s | 17.01 s | 13.29 s | 13.29 s |
| in that run, the delivered bytes are ahead of the rate by at most | 0 | 0.16 s | 1.55 s | 0 |
| 1, 1 and 10 MB on three connections, sent together, end after | 3, 3 and 12 s | 1, 2 and 14 s | 1, 2 and 12 s | 3, 3 and 12 s |

`world/bottleneck.hpp` now shares the rate equally among the busy connections, and learns when a message has passed only when it has.

**It is no less strict than a real link.** It never carries more than its rate, and saves none up while idle. In four ways it is
harsher, of which the first three are as before: the node's ordinary queue and latency are added to the time in the bottleneck; the
bytes of a broken connection still use it; bytes that are waiting when the link is repaired still pass slowly; and between two capped
nodes a message passes one bottleneck whole before it enters the other. As before, it has no packet headers, and a small message does
not wait in a queue that other connections have filled, as it would behind a first-in, first-out shaper with a large buffer.
Loss is drawn as before, from the same random numbers. The enabled scenarios and the 2,000 seeds passed on the first try.

## Restoring the tests that were still narrower

A second reader has since checked these changes, in the next section.

| test | change |
| --- | --- |
| The page that is needed first | A prefetch is now interrupted by a step that lacks a page from the middle of its list. That page must be asked for first, and then the others in order, once each, and as far as they fit. The original had them all in one request. Since workers have threads, a step that waits asks only for its own pages, so there are now two requests. |
| A suspension that stops the clock | **Restored.** It strikes whether or not a job is running, and the job ends later by the length of the suspension. |
| The trial that destroys every copy of a chunk | **Restored.** That no tick is saved before it is published is now a check of its own, which this trial does not waive. |
| `AWorkerThatNeverWaits...` | **Restored**, as a simulated run, both unpaced and behind its schedule. The unit test had come to tell the writer itself that it need not yield, and passed with a worker that always yields during a tick. The new test fails with that worker. The unit test stays, under a name that says what it shows. |
| The one-thread worker's share | **Still narrower.** With the original bound of 93% the test fails: the worker with five threads gets 464 tiles, where 465 are demanded. The balancer moves load only to relieve the busiest worker. |

## A second reader, on all that changed from c836766 to f9d1dc1

The reader wrote none of these changes. The verdicts come from reading the tests and the code, and nothing was run.

| unit tests, transcripts and cluster tests | verdict |
| --- | --- |
| `exchange_test.cpp`: the two tests of resend requests are replaced by five tests of relayed copies. | Sound. Resend requests are gone. The new tests bound when copies are sent, which frames they hold, how often they recur and how many bytes they add. |
| `exchange_test.cpp`: a report takes a second way only if its link stalls. | **Slightly narrower.** It still shows that a recorded tick is not sent again. The original also demanded that the copies stop after three. They now go on while the link is stalled, and the pause between them is tested only for frames. |
| `quarantine_test.cpp`: the shares of a half and a quarter are gone, and the smallest share is an eighth. | Sound, because the rule changed. The limits on eviction and the waits of 20, 40 and 80 s are the same. |
| `quarantine_test.cpp`: `TheWaitDoubles...` now uses a slow processor in place of a slow link. | **Slightly narrower.** The code for the wait is shared, and a new test covers the probes, but no test now shows that a slow link waits before its first probe or waits longer after a relapse. |
| The harness of the I/O tests keeps `LinkStalled` apart from other events. | Sound for the existing tests, since that event did not exist before. But no test on real sockets demands that a healthy link, or a peer that is merely not reading, is never reported as stalled. The `late-worker` checker relies on that. |
| Transcript 10 no longer drops resend requests. | Sound. That message no longer exists, and the fault, the expectations and the recorded lines are the same. |
| Transcript 15 shows the reply to a command before the restart, and no longer after it. | Sound. The table is now cut in a job, and the expectations are the same. |
| `test_a_library_that_is_overwritten_in_place_halts_the_run`, which was replaced after it had failed. | **The original was wrong, but the replacement is narrower.** The original raced its own request to resume against the exit of `up`. It did, however, demand that the run end, and it checked every tick that was ever printed. The replacement waits only for the reason to appear in the status, and checks the ticks only up to that moment, so a run that raised the alarm and went on publishing would pass. It should demand the halted state, and check the ticks again after the run has come to rest. The coordinator's exit, which the same commit promises in the operating guide, has no test. Since this verdict, the test has come to demand the halted state and a tick that stands still, and it checks every published tick. |
| The timer's test of following a core's speed closely is deleted. | Sound. The option was removed with it. |
| `test_memory.py` and `window_test.cpp`. | Stricter. The operator must be told one number only, and a window's size must now be exact. |
| The other changes to existing tests of the balancer, vetting, queries, the wildfire and series. | They have new signatures or more cases, with the same bounds. |

| the simulator | verdict |
| --- | --- |
| `slow_machine_test.cpp`. | It differs only in that two tests have lost `DISABLED_` and the comment about that. Their limits, timing and seed are the same, and `steady_plan` gives the same workload. |
| The capped link. | Sound. The original lost capacity, which no real link does, and the new one is tested against exact figures. It is faster than the original under contention, so some of the two enabled tests' success may be due to it. A message in a bottleneck also never counts as stalled, although a real link behind a deep queue does, so those tests do not exercise the cost of needless copies. |
| `late-worker` allows one ping a second, where it allowed one for each tick. | **The original was wrong, but the replacement is looser than it need be.** Links must be kept open while a run stands still. The new rule is stricter while ticks are being published, and looser once a worker is over a second late, which is the case that the checker is for. Every neighbour could then ping it once a second. Workers refresh a link after 15 s at the soonest, so the limit should be about 10 s. |
| The frozen machine's test counts what arrives, where it counted what was sent. | Sound. The promise is about work at the late worker, and a copy that a relay drops gives it none. What the senders and the relays spend is bounded only by the unit tests and by the scenario that demands the pace. |
| `late-worker` excuses a relayed report if the control link was reported as stalled. | **Sound in principle, but the excuse never expires.** Such copies used to take the control lane, which is not checked, and they now get the same excuse as frames. However, `control_stalled` is cleared only by the next relayed report. A stall that led to no copy, or was reported again after the last one, therefore excuses the copies of any one later tick. The excuse should be tied to the tick in which the stall was reported. |

| the restored tests | verdict |
| --- | --- |
| The page that is needed first. | Restored, as far as the mechanism allows. The order, the absence of repeats and the budget are all demanded. |
| A suspension that stops the clock. | Restored. The exception for running jobs is gone, and the chance of a suspension is the same. |
| The trial that destroys every copy of a chunk. | Restored. It waives only `saved_ticks_are_never_lost`, and the new check has a test that shows it failing. |
| `AWorkerThatNeverWaits...` | Restored. It asserts that the worker has no time to spare, that it never calls its stores silent, and that a tick is saved. |
| The one-thread worker's share. | **Still narrower**, as the previous section says. |

## A second reader, on the changes that came with the replicas

The reader wrote none of the changes from b246a04 to f9dfb13, nor 996ffc8. The restored checks were run; the fault suite and the planted bugs were only read.

| the simulator | verdict |
| --- | --- |
| `on-time` excuses a new generation in which the workers are paired anew. | **The gap is documented, but the excuse lasted for the rest of the run**, on the leader's word alone. It now covers one gap, and only if a shard was unprotected. It cannot be tied to a drain: in seed 66 a worker that joins causes a gap of 210 ms. |
| `progress` counts repairs after the last tick, since a seed failed. | **The original was wrong**, because a link of 1 MB/s with 10% loss cannot copy a large checkpoint in 60 s. But any repair extended the time for anything that was owed. Repairs now count only while a link is impaired and nothing but a copy is owed. |
| `late-worker` allows frames out of order, notices of finished ticks, and requests for frames. | **Needed for two replicas, but looser than need be.** One replica has the original rules again. A frame over 32 ticks old could be repeated without limit, and requests could come twice as often as was stated. Neither can now. |
| `takeover_test.cpp` times the start of a step, and not the first frame. | **The original was wrong only for two replicas**, whose first frames are up to 143 ms apart even if the leader only stalls briefly. The bound of 125 ms on frames is back for one replica, and two get 200 ms. The bound on steps stays. |
| `LargeCluster.OneStalledLinkDoesNotChangeTheLeader` gave way to a test that stalls an aggregator's link. | **Deleted without need, and restored.** Workers still have paths to the leader. |
| An answer may be of a tick that only a gateway has published. | Sound, since gateways now publish. Their records get the leader's checks too. `on-time` still times only the leader's. |
| Half of the seeds have two replicas. A barred worker cannot reach its aggregator either. | Sound. But each mode now gets about 1,000 seeds, where one had 2,000. |
| The planted `hasty-death`, `doubled-frame`, `no-resend` and others are moved. | Sound. Each is the same mistake in the new code, and names the same checker. |
| `DoNotDelayTheNoticeOfADeath` may roll back. | Sound. It freezes the only replica of a shard, and still demands that this death alone ends a generation. No seed gets the excuse. |

| other tests | verdict |
| --- | --- |
| The tree may be three deep from 601 shards, not from 2,001. | The fan-out of 24 requires it. But the bound was computed from the constant under test, and the sizes missed the new boundaries. **Both are now literal.** |
| The gateway's `Stage` commits the restart and the first seal separately. | Sound. A gateway that starts among sealed ticks must now wait for them, which the planted `new-gateway-answers-early` covers. |
| Transcript 05 | Stricter. The tick must be published without a leader, and must not be repeated by the next. |
| Transcripts 13, 16, 17 and 18; 01, 02, 04, 08, 11 and 19 | Sound. The longer lookahead moves some ticks, and gateways get reports and publish sooner. No command or expectation changed. |
| `visit.cjs` and `failover.cjs` | The originals were wrong on a busy machine, and the checks of toasts are stricter. But nothing showed any more that the banner ever hides, or that a cell's card can be clicked. **Both are restored** in `visit.cjs`. |
| The fault suite's configurations | As strict in `restless`, where every scaled limit has its old value. Two trials of cut paths and one of a slow machine are stricter. `defaults` runs every trial with spares, and demands that there are some. Its only recorded run is of b246a04, before the replicas. |
| The renamings, `etcd_damage_test.cpp`, the spin tests, the series' faults and the count of Prometheus's targets | They follow new names, interfaces and defaults, with the same bounds. |

**Seed 1924 failed `progress` at f9dfb13**, with or without these changes. No machine is slow in it. The last checkpoint takes 23 s to save, and its missing
copies take another 59 s: stores call each other silent and change sources, and the lagging one fetches the previous checkpoint first.
The cause was a starved window, which [is fixed](bulk-bytes.md#a-least-rate-for-repairs).


## The memory trial, and the trial of bad memory

Both were judged from the documents and from runs of 3a091cd, without the code.

**`test_a_full_cluster_saves_halts_and_goes_on_when_workers_join` was wrong in `defaults`.** It demanded a halt, but its 3.99 million cells are about what ten
workers of 64 MiB can hold. Of three runs, two spread the grid and went on, and one halted at the fire's full size. No answer was wrong. In the run where it was read, the
largest `VmHWM` was 45.4 MiB. Nothing promises a halt for a grid that fits.

The fire cannot grow, since the whole map must fit in one answer, and every cell already throws an ember. A limit of 44 MiB is refused by `init`. So the replacement
gives each worker 48 MiB, which halves its room beside the fixed 32. It may ask for twice as many workers, which is the same room in all. The other assertions are unchanged.
Exactly as many workers join as the halt asks for, because a surplus would not show that this number is enough.

| configuration | the fire, in million cells | first halt at | workers at first | at the end | the most that it may ask for | slices | pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `restless` | 1.34 | 0.52 | 2 | 11 and 13 | 24 | passed | passed |
| `defaults` | 3.99 | 2.42 | 10 | 25 and 21 | 72 | passed | passed |
| `replicas` | 3.99 | 0.93 and 1.01 | 4 | 24 | 72 | **failed** | passed |

The failure is the system's, and the run was not repeated: the halted run never saved its last two ticks. It is R5 in [the audit](audit-of-the-promises.md).

The reader of `test_fault_bad_memory.py` had not written it.

| `test_fault_bad_memory.py` | verdict |
| --- | --- |
| It excuses windows of the tick before the alarm's first. | Sound. promises.md allows that, and the trial excuses only those that came after the flip and were asked for before the restart. The alarm's range, which had no bound, must now end at or below `runnable_tick`. |
| It excuses the alarm within the old generation. | **Wider than need be.** It dropped the whole status, in any state, so a run that went on under its alarm would have passed that check. Now only the alarm is excused: in the halt, or after the restart while the run is `starting` and has no tick. No document mentions the latter. |
| It compared `recorded_tick` with the saved tick. | The status has lost that field, so the trial could not pass. It now demands that, after the restart, the last record that the gateways give from the old generation is that of the saved tick. The reader made this change, and another checked it (below). |

## Changed with the upload throttle

The next section has the second reader's verdicts.

| test | change |
| --- | --- |
| `KeepsAWindowOpenOnlyForAStoreThatAnswers` | The windows are now held open by a deadline that has passed, since the call that opened them is gone. A silent store still gets a single part. |
| `WarmLinks.*`, after one of them had failed | The first tick's frames were always allowed to wait for a dial, and the fixture took those to be the frames before the first publication. Three markers of tick 0 left after it, which forwarding allows. They are now known by their tick. |
| `DoNotDelayTheNoticeOfADeath`, after it had failed | It freezes a worker for good, and now tells the checker that a rollback is expected. It had passed only because it ended before the rollback was logged. |
| `late-worker` | **Stricter**, as the reader above asked. It allows one ping in ten seconds, and a stalled link excuses only the reports through the tick in which it stalled. |
| Copies of a report | A new test demands that they become rarer, as those of frames do. They still do not stop after three, because a path can stay cut. |
| The wait of a slow link | **Restored** by `TheWaitDoublesForASlowLinkToo`. |
| The two tests of silent paths in `links_test.cpp` | **Stricter.** They skip only if the kernel answers `EPERM`. |

## A second reader, on c1b1061 and all that changed from bbd8b7d to d63772e

The reader wrote none of these changes. The restored checks were run; the fault trials and the planted bugs were only read.

| the simulator and the unit tests | verdict |
| --- | --- |
| Checkers and transcripts test a halt's kind, and not its text. | Sound, and mostly stricter: any reason that mentioned memory or a store used to do. An alarm must still be about the lost log, and transcripts 15 and 17 still demand the count of five. |
| `late-worker` allows a notice for each hop. | **Needed, but wider than need be.** It allowed the second notice in runs that cannot forward. Those have the original rule again. |
| `WarmLinks` knows the first tick's frames by their tick. | Sound. The stated exemption was always the first tick, and every later marker is checked as before. It does grow by the second hop of tick 0, which can now wait for a dial after the pace has started. |
| `KeepsAWindowOpenOnlyForAStoreThatAnswers` uses a deadline, and then a broken link in place of silence. | The original demanded a resend that is now wrong. But **strictness was lost, and is restored**: nothing showed any more that a silent store gets no further overdue bytes. `SendsNoMoreOverdueBytesToASilentStoreUntilItAnswers` does. |
| `APartIsNotStoredOnTheMachinesOfBothReplicas` gave way to `AreNeverTheQuorumOfAnyChunk...`. | Stricter: it covers every pair and every chunk, at six sizes. Like the original, it now also demands that something was uploaded. Neither looked at zones, which hid [a defect](replicas.md). |
| *Narrow four allowances* | Stricter. A stall excuses the report of the tick being stepped as well, which queues on the same link, but no longer an arbitrarily later one. |
| `DoNotDelayTheNoticeOfADeath` | Sound, as found above. |
| `LinkBudgetsTest` gives a busy time and a round trip, the uploader's tests name a phase, and a planted edit follows `cover`. | They follow new interfaces, with the same expectations. |

| the fault trials and the cluster tests | verdict |
| --- | --- |
| The full cluster's workers have 48 MiB, and it may ask for twice as many. | Sound. Nothing promises a halt for a grid that fits. The room beside the fixed 32 MiB is halved, so the bound on all the room is the same, and the peak is held to the lower limit. |
| The trial of bad memory reads the history back, in place of `recorded_tick`. | Sound. The field is gone. Every gateway's stream is read from tick 0 after the restart, and no record read then is excused, so a tick in doubt that had been logged would show. |
| The trials gain a configuration with two replicas. | With one replica, the faults and the excuses are the same. `kill_shard` keeps the rollbacks that a trial needs. Only with two may a capped machine be blamed for lag, or a hung replica be dropped without being named. |
| The refusal of `--ticks` says "may already have published". | It follows the new bound, which a new test checks from both sides. |

## The tests that the fixes of answers and stalls changed

A second reader compared each with its original.

| test | verdict |
| --- | --- |
| `test_a_difference_that_shows_only_after_a_live_input_is_found` | As strict. The original was wrong to demand that a build be verified straight after a crash, when published ticks may lack their records. Both of its demands are still made, after a stop. |
| `test_nodes_of_another_build_halt_until_it_is_checked` | The original was wrong for the same reason. The replacement paused the run and resumed it by hand, so it no longer showed that an upgrade alone lets the run go on. It now stops the run instead, and shows that again. No test on real processes has a verified build replay unsaved ticks any more. |
| Transcript 15 | As strict. The answer now waits for a write, so two printed lines have changed places. |
| The fixture of `vetting_test.cpp` | As strict. It passes the same last tick in a new field. |
| `test_some_links_fail_while_the_rest_work` | Stricter. The original accepted any halt. |
| The changes for `TICKGRID_FAULT_DEFAULTS` | As strict. Without that variable, the trials have the same faults and demands; a victim is now chosen among the workers in use. |
| `late-worker` | Stricter, in the limit on pings and in how long a repeat is excused. |
| `explained` | The original was wrong only about a leader whose clock had stopped. The replacement excused any leader that had sent nothing for 2.5 s. It now measures the 10 s on the leader's own clock, and has no other excuse. |
| `healthy` | It had come to accept an eviction for silences in any weather. Of the evictions of single workers, it again accepts only `stores_unreachable` in mild weather. |
| `bar_worker` | It gained two faults, but lost the original one, in which only a worker's chunks are lost on their way to the stores. That is drawn again. |

## A second reader, on the tests of the wildfire model, the importer and the map

| test | verdict |
| --- | --- |
| `AFireThatHasStoodStillNeverReadsTheOldWindsAgain`, now `AFireThatStandsStill...` | **The original was wrong, and the replacement is narrower.** To demand that the morning ignore the winds of the day before is to demand that trails be lost, which shrank fires. The night is tested as before. The morning's cost is now bounded only for the readings of the night, by the next test. |
| `TheWindsOfAWetNightCostNothingInTheMorning` | **It compared processor times, and is rewritten.** It now demands that a path reads exactly as many periods, and arrives at the same time, after 4,000 readings as after one. Without the shortcut it reads 4,007 instead of 8. |
| `KeepTheRoundingOfAPathThatIsInLineWithOne`, now `DoNotBlockADistantPath...` | Sound. The original demanded that a break block some paths that are over 17 cells from it. The same cases are still compared with testing every edge. |
| `BlockWhatTestingEveryEdgeGives` | The rule changed, and the seeds and bounds are the same. But it came to take its expected answer from `comes_within`, the very function that the model uses. `ComesWithinJustTheDistanceOfItsNearestPoint` now checks that by another method. |
| Wildfire's digests in `live_inputs_test.cpp` and `test_threads.py`, and `golden/santa-ana.jsonl` | They had to change with the rules, and equality is demanded as before. They no longer tie the model to an older implementation. Those of the other models are unchanged. No test reads the Santa Ana file, and it was not made again for this reading. |
| `check_test.cpp` | Stricter. It has more flaws, and the old ones must give the same messages. |
| `test_other_coordinate_systems_give_nearly_the_same_fire[ESRI:54008]` | As strict: both fires use cells of 6 m, with the same tolerances. **The original was not wrong.** Its cells of 10 m are now refused on that grid, which is [a cost of the fix](bugs/bug-import-cuts-roads.md). |
| `test_map.py` | Only its helper has more arguments. |

## A second reader, on the tests of the stores and their copies

| test | verdict |
| --- | --- |
| The simulator's `progress`. | Stricter: each chunk must also name three stores that have not been lost. A store that was ever asked to leave is not counted as staying, even if it has come back, so in such a seed the new demand may be for two. |
| The storm. | It has three more faults, so every rough seed tells another story, and each old fault is drawn a little less often. `remove a store` takes the disk away only if no chunk's last sound copy is on it, so it cannot show a drain that ends too early. `custody_test.cpp` checks that. |
| The simulated drive and `stores_per_node`. | They behave as before unless the new settings are used. |
| `disk_test.cpp` and `store_test.cpp`. | They only have more cases. `EveryReadGoesToTheDisk` skips if the first read misses the disk, which it would also do if reads and writes both went through the page cache again. |

## The bounds on ports, and the checksums on links

A second reader compared these with the originals.

| test | verdict |
| --- | --- |
| `Links.AMalformedMessageEndsOnlyItsLink` puts its bad byte in an envelope. | Sound. The original's nine bytes are less than an envelope, and would be waited for. The same byte reaches the same decoder, and the demands are the same. |
| The gateway's `Stage` takes a schema, and `fuzz_http` has three more seeds. | As strict. The default schema is the old one, and no seed is gone. |
| `fuzz_link`, `test_garbage_at_every_port` and `test_a_hostile_member_breaks_only_its_own_link`. | **They were not changed, and so had become weaker.** Their garbage stopped at the envelope's checksum. They now give it right checksums, with the same seeds and limits, and the last also cuts it after 23 and 24 bytes. In 15 s `fuzz_link` then covered 644 edges, where it had covered 230. |

## A second reader, on the tests of etcd's members

| test | verdict |
| --- | --- |
| `EtcdStanding`: four of five may no longer start. | Sound, and stricter. The original demanded the bug, since the write may be on the silent member and on two old disks. |
| `EtcdStanding`: a failing member must stop before it is left out. | Sound. It demands the same starts once the member has stopped, and a new test forbids them before. It is narrower in that a member with committed entries is no longer left out, which has its own test. |
| `wait_for_etcd` in faultlab. | As strict. It counts the layout's members where it counted three. |
| `test_five_members_with_failed_starts_and_bad_disks` spoils one store, where it first spoiled two. | **The original was wrong, and the change hides no broken promise.** We ran it again with seed 8. The saved chunks had two copies each, on just the two disks that were then spoiled, and the run went back to tick 0. A tick is saved with two copies of three, and the loss of every copy is an admitted limit. But five machines do not survive the loss of any two disks, as the operating guide seemed to say, and it is corrected. The trial no longer has two bad witnesses among five. |

The same reader changed `test_a_member_with_entries_that_the_others_have_lost_is_never_rebuilt`, so that change has had no second reader.
It prepared its newer disk by running two machines of three, which no longer resume a run after every store has restarted. It now runs all three, and waits
until that member's log has grown. What it demands is the same.

A further reader checked the two changes to `test_etcd_votes.py`. `test_a_member_with_entries_that_the_others_have_lost_is_never_rebuilt` now lets all three machines
run to make one log longer, because two restarted machines of three [no longer resume alone](bugs/bug-old-witnesses.md). It also checks that the log has grown, and its
demands are the same. Freezing the coordinators in `test_a_member_that_cannot_serve_gives_its_turn_to_a_sound_one` only keeps them from adding a write that the test did not intend.

## A second reader, on the tests of witnesses and of large transfers

| test | verdict |
| --- | --- |
| The `crashed` fixture in `test_machines.py`, which has a fourth machine | **Weaker, and the original was not wrong.** What it demands of etcd is unchanged. But three of its tests also showed that two restarted machines of three resume, and they [no longer do](bugs/bug-old-witnesses.md). That demand is now in `tests/known_issues/test_two_of_three.py`. The fixture also waits for a later save now, so that the fourth store is sure to be listed. It has three machines again since. Where two of them start alone, the test [gives the word](bug-two-of-three-wait.md) that the status asks for, and one test keeps the four that need none. |
| `test_a_stopped_cluster_resumes_though_its_workers_come_last` | As strict. It took a saved tick that no store had confirmed as its sign that the heads were up, and to show that was a bug. One case keeps the old placement with another sign, and the other keeps the old sign. Both must resume. |
| The simulated operator, who replaces lost stores | **Weaker, by the same cost.** It now also steps in when a store is lost for good and too many others have restarted. It works that out by the leader's own formula, so it would not notice a formula that waits too often. It still needs a lost store, and a reason that names the stores. It replaces stores by its old rule again since, and gives that word only after power cuts or for empty stores, never for a store that was merely killed. |
| The planted bug `amnesia-unnoticed` | As strict. There are now two comparisons, and it removes both, as its description says. The same checker must catch it. |
| `BeatsOnlyWithWhatItHasWitnessedOnDisk` | As strict. Its messages only name the store's process now. |
| The simulated etcd | As strict. It can limit a link's speed, and leaves out the keys that a claim did not ask for. |
| `test_a_member_with_entries_that_the_others_have_lost_is_never_rebuilt`, as changed above | As strict. The third member still has entries that the two old disks lack, and must still stay out. Before that change it hung, for the reason in the first row. |

## A second reader, on the victims among spares and on the fetcher's order

The fault tests were wrong under `TICKGRID_FAULT_DEFAULTS`, since killing a spare rightly causes no rollback and the last line of several workers' logs may be
older than the jump; killing all of the machine's workers and reading the newest log make the same demands, and without that variable the same process is killed.
We read them without running them and found no new race that should fail a trial, though one death that is noticed late could add a rollback where rollbacks are allowed anyway.
One gap remains: a rollback does not wait for the killed workers, so their machine may come back with only spares, and `test_gateways_never_go_back`, which waits
only for a generation above 1, would not notice that its second and third kills rolled nothing back.
`ChunksWhoseStoresAreSilentDoNotStarveAnother` is as strict: the newest chunk is now fetched first, so the original would have passed without showing anything,
and the replacement puts the reachable chunk at each end of the order, with the same eight silent chunks and the same 60 s.

A second reader also checked two changes to the simulator. Its operator now adds a worker when a finished run asks for memory, as it did for a halted one, with
the same limits. And the planted bug `no-resend` must now be caught by `healthy`, where [the first table](simulator.md) has `progress`. Both are as strict as before.

## A second reader, on the tests of the operator's word

| test | verdict |
| --- | --- |
| `crashed` in `test_machines.py`, with three machines again | What it demands of etcd is unchanged, and the case with four is kept. It is **weaker than the first original**, by [a recorded cost](bug-two-of-three-wait.md): three tests give `trust-log` where two machines once resumed alone. That demand is in `test_two_of_three.py`. |
| The wait for a returning store, in `test_an_old_disk_catches_up_and_a_copy_of_it_is_kept` | **Weaker, by the same cost.** The leader could once be killed before that store had caught up. The wait is for writes, not for a time. |
| The simulated operator and referee | Stricter for stores that were merely killed or replaced. It may now give the word where most stores are empty, which is [the cost of that fix](bugs/bug-empty-stores-confirm-any-log.md). No checker has a new excuse. Seeds with amnesia or a removed store draw other faults than before. |
| `test_foreign_data.py`, which was expected to fail | Its second run is in `test_trusted_log.py`, and is stricter. Its lost owner files are in `test_lost_owner.py`. |
| `test_restored_machine.py` | As strict for the case that was mended. It waits until the machines have heard each other, tries both orders of starting, and also compares the inputs. Its limit is now that of every cluster test, not 40 s. |

## A member that was set aside a moment too soon

`test_a_member_rots_while_the_leader_is_killed` looked whether the member had been set aside, then paused it and opened its database. If the supervisor set it aside in between, the
file was gone and the test failed, although the system had done what it asks. It now looks again while the member is paused. Its faults, limits and demands are the same.

## A second reader, on what changed between 2abd1d4 and 6c6397a

The margins were measured with about ten clusters on three cores.

| change | verdict |
| --- | --- |
| 49540ae no longer demanded that etcd's slow member really lose the lead, nor that only it be named. | **Strictness was lost, and is restored.** The test may hand the lead back just before the member speaks, so it allows for one such word, and no second. Its syncs take 100 ms and not 120, which is stricter. |
| 49540ae gave the leader that loses its large packets another fault. | **A case was lost, and is restored** beside the new one, as `test_a_leader_whose_large_packets_reach_no_follower_steps_down`. |
| The tests of the name server waited for 90 s and 10 s, where the known issue had 8 s and 5 s. | **Weaker, and restored.** They needed at most 3.0 s and 1.5 s. The second still demands a new process, which is stricter. |
| A node that runs only etcd had 240 s to exit after the others, and not 5 s. | **Weaker, and restored.** In 24 runs it needed at most 0.5 s. |
| A long hello had to be closed in 240 s, and not 3 s. | **It proved nothing, and is restored.** Any handshake is given up after 10 s. |
| The other tests that left `tests/known_issues/`: the port of a dead member, arrival times, and two hopeless links. | As strict. They have the same steps, limits and tolerances. |
| The three seeds of large inputs left `test_simulated.py`. | **Dropped, and restored.** The sweep covers only the first 100 seeds. They pass, and are ordinary tests now. |
| Transcript 57 kills the store that returns, where it crashed it with its supervisor. | **Weaker, by [a recorded cost](bugs/bug-frozen-leader.md).** The original now waits for ever, and is kept in `tests/known_issues/test_two_of_three.py`. Transcript 58 has its faults, and demands a reason, and recovery once the third store is back. |
| `crashed` in `test_machines.py`, compared with b246a04. | **Weaker, by [a recorded cost](bug-two-of-three-wait.md).** Of its three lost demands, two were in `test_two_of_three.py`. The third, that the leader may be killed as soon as the third machine is back, is now there too. |
| The thread sanitizer skips three tests of wildfire. | Sound. The pattern matches only those three, and under `strace` none starts a thread or a process. |

With its fix taken out, each of these fails: `OnlyALinkThatIsFullIsClosedToRelays`, `AHalfJoinedLearnerIsNoSurvivorUnlessItHasMore`, transcript 190 (`suspend`), and transcript 167
(`Holdups::is_being_served`). That function knows two signs that bytes arrive, and its tests pass with either alone.

This reader changed `test_a_member_whose_head_rots_is_outvoted_and_rebuilt`, [whose fault could undo itself](bugs/bug-slow-etcd-outlasts-patience.md). It now lets the frozen coordinators'
writes end first, and damages the keys of the last two heads instead of one. Its limits and demands are the same. That change has had no second reader.

## Members of etcd that no longer start alone

Since a member [starts only once it has heard a majority](bugs/bug-member-starts-uncompared.md), two tests could no longer reach the state that they were written for.

| test | change |
| --- | --- |
| `test_the_run_resumes_once_the_newest_disk_is_back`, in `test_restored_machine.py` | 8edc939 made it **weaker**: the first member only waited, so nothing showed that a restored member which is running is stopped. Now the third machine's `node` answers for a moment, as after a reboot, so that the first member runs before the second machine starts. It demands that wait and all that the original did. It fails if a running member does not look whether it was restored. |
| `test_it_does_not_join_while_no_supervisor_can_be_asked`, in `test_earlier_run.py` | It waited for the `node` to start a member of an earlier run unheard. It now demands that the `node` does not, and then runs that member itself, with the same command. What it demands of that member and of the others is unchanged. |
| `test_newest_log.py`, which was expected to fail | Its first test is in `test_forked_log.py`, where the old quorum's etcd answers from the start, and its second in `test_learner_refounding.py`, which also compares the inputs. Their limits are those of every cluster test. What is still expected to fail is a pause in an `--insecure` cluster. |

## A second reader, on the last two sections

Each change was read against its diff, and against the test as it was at 2abd1d4 or before 49540ae.

| change | verdict |
| --- | --- |
| The slow member's lead, the leader's large packets, the name server, the node that runs only etcd, the long hello, and the three seeds | Restored, with the original faults, limits and demands. |
| Transcripts 57 and 58, and the two cases added to `test_two_of_three.py` | As recorded. Transcript 57 is weaker, and its original is kept as an expected failure. |
| `Machines.crash()` also waits for the folders' locks. | As strict. It waits only for killed processes to end, within the usual limit, and a lock that stayed held would fail it. Nothing waits for a living process. |
| `test_a_member_whose_head_rots_is_outvoted_and_rebuilt` | As strict in its limits and demands, and `[value]` has the same fault. `[key]` has more damage, and no longer covers the loss of just one head, after which the demand for a rebuild could be wrong. |
| `test_the_run_resumes_once_the_newest_disk_is_back` | As strict as the original, and it also demands the wait. With a running member's look taken out, one of its two orders fails. |
| `test_it_does_not_join_while_no_supervisor_can_be_asked` | As strict. It has the same 3 s, and now also demands that the member is still running at the end of them. |
| The two tests that left `test_newest_log.py` | The demands are the same or stricter, but **one limit is looser**: the learner's test waits for 240 s where it had 10 s. The bug was a wait without end. On a busy host three members took up to 9 s to serve again, so 10 s could fail by chance. The old quorum is now made with `--trust-etcd-disk`. |

The new and changed tests of etcd's members passed in five runs of five (the slow drain ran once), and those with network faults in four of four, with up to about ten clusters on seven cores of an overloaded host.
Two kinds could still fail by chance:

- `test_a_leader_is_not_stopped_for_a_member_that_has_just_started` ends its fault after 8 s. With the fault left on, the leader was stopped after 11.2 to 14.8 s, and after 4.3 to 4.9 s without the fix.
  The leader's last call begins 2 s before that, so a stall of about 2 s could fail the test. So could a supervisor that takes over a second to answer just as the first check ends.
- The restored limits of 3, 5 and 8 s are real time, as they were.

## A second reader, on the recorder's signal

The recorder [now waits for SIGTERM, and has no handler](bugs/bug-recorder-hangs.md).

| question | verdict |
| --- | --- |
| Is every trial as strict? | Yes. The clients, their seeds and rests, the closing with its 120 s, and the checker are unchanged. The clients stop at the signal, as before. The recorder starts no process that could inherit the blocked signal. |
| Can it still hang? | Not on the signal, which is blocked before the first thread starts. Frozen, signalled and thawed, it began to close in ten tries of ten. As before, its closing looks at its limit only between attempts, so a stream that stays alive and never reaches the last tick would hold it until the test's 15 minutes are over. That would be the system's fault, and fails the trial. |
| Does the new test fail without the fix? | Yes, after 60 s, with the recorder as it was before ffbbb0e. |
| Can it fail by chance? | Only by a stall of 60 s. It passed ten times of ten, with all ten at once on one core of a busy host. |
| Does it show all that its name says? | **No.** It takes any input that is sent 2 s after the signal for the closing, and the clients repeat inputs too. So it catches the deadlock, but it also passes with a recorder that never heeds the signal. Every trial would time out with such a recorder. |

## The Slurm script's private folder

`test_the_slurm_script_uses_only_a_private_folder` tested a check in the script, with a stand-in for the program. `node` makes that check itself, of the whole path, so the script's was removed.
`test_no_node_starts_on_disks_that_another_user_could_change` runs the script with the real program, on another user's folder, their link, and a folder in which anybody may write.
It is less strict in one way: the old test refused the user's own link too, which 897f3e2 accepts.

## A second reader, on the changes that followed the merge of replicas

This reader is a model that wrote none of them. It read the diffs from 014adf29 to 14de8025, and ran none of these tests.

| change | verdict |
| --- | --- |
| The tests of gateways over TLS, of Prometheus and of `init`'s zones expect the default of three gateways. | As strict. The count and the list are still exact, and the first two gateways are still in two zones. |
| The Slurm script's folder | Stricter in running the real program and demanding that nothing be written. Weaker, as recorded above, for the user's own link. **It is also skipped without root**, which the original was not. |
| `Cluster.crash` waits for the folder's lock. | As strict for what the tests assert: the wait is bounded, and is for killed processes alone. But these tests no longer show that `up` may follow a kill at once. On an overloaded host it could not, since it waits for only 2 s. |
| `test_old_witnesses.py` leaves `*.tmp` out of its copy. | Stricter. It was failing before it reached the bug that it is expected to show. |
| The configuration is a parameter of each fault trial. | As strict. Every value is the same, and no trial leaves `restless` or `defaults`. `replicas` is **narrower** by the 16 trials marked `is_outside_the_protocol`. That of swapped disks does run workers, and is now tried with one replica only. |
| One end of a link inside a machine fails; a worker cannot reach the stores in a rollback. | Stricter. The first leaves the other end alive, and the second kills the partner too. No limit changed. The second allows a rollback, and still does not demand one. |
| `link_budgets_test.cpp` reports 1 MiB of traffic. | As strict. The assertions are the same. The old fixture demanded a charge for no bytes, which was the bug, and a new case covers few bytes. |
| `many_stores_test.cpp` hears a leaving store for 3 s. | Sound, since a store counts as leaving after 2 s. The assertions are the same. It no longer says anything of those 2 s. |
| The planted bug `survivor-stays-on-its-side` must be caught by `healthy`, among seeds with two replicas. | Sound: the seed must still pass without the bug. It no longer shows that the mixed sweep finds it within as many seeds. |
| The fault trials' folders are on a tmpfs. | No limit changed, but it is **an easier setting**: their syncs cost nothing, so only the trials that slow a disk on purpose meet a slow one. |

## A second reader, on the changes that came with snapshots

This reader is a model that wrote none of them. It read d73cd28d, e311c5c2 and 0fb0de7a, and ran none of these tests for its verdicts.

| change | verdict |
| --- | --- |
| The tests of an export's pause are gone: `test_ended_export.py`, `test_killed_export.py`, two of `test_brief_outages.py` and one of `test_commands.py`. | Sound for the pause, which no longer exists. The new test polls the intent during a large export, of a running run and of a paused one, so it also covers the operator's pause. A holder's pause keeps a test of its own. **Narrower in two ways**: nothing replaces the check that Ctrl-C ends an export whose gateway is stuck, or the large export with only the read token, which now has code of its own. |
| `test_fault_salvage.py` allows a missing chunk after `restore_most_disks`. | The first form was never committed, so only its author's account could be checked. By that it was wrong: a chunk is on two or three of four stores, so the one new disk need not have it, and three old disks of four are beyond the promise. The replacement is as strict as can be demanded. The exception is for that loss alone, the command must name the chunk, and the inputs, the saved tick and every digest are still checked. **It does not show that the named path is one that a store would have**, so a misspelt name would pass for a missing chunk. Chance decides whether `--tick` is tried at all. |
| `recording` is split, so that a trial can use `clients_of` alone. | As strict for the existing trials: the same clients, and the same judge. The salvage trials do not call that judge, so **their windows and the order of their answers are not checked**. |
| `test_http.py` asks for `/readyz` first, and expects 404 of `/chunk`. | As strict for the old routes. The order is sound, since the walk itself disturbs the run. A chunk that exists is fetched only in `test_snapshots.py`, so its answer is not held against the OpenAPI document. |
| `test_slurm.py` expects a preempted job to take other nodes. | Sound, since that is the new behaviour. The bound on the tick is the same, and the wait for its own nodes is still tried, without a final snapshot. `verify` now reads only the last run's disks, and the digest is still the reference's. |
| The stand-ins of `test_slurm_disk.py` follow the script's new arguments. | As strict. No assertion changed. |
| `leader-stays` counts from a run's first tick, and an answer from before that tick has no epoch to check. | The same for a run from tick 0. A branch is excused only until its own first tick, as a new run is, and the cells of such an answer are still compared. |
| `saved` covers the kept checkpoints, and `test_salvage.py` also runs with two replicas. | Stricter. |

## The wildfire's new embers and crowns

| change | why |
| --- | --- |
| `EmbersOutrunTheTopSpeedOnlyIfTheirDelayIsCut` is replaced by `SpotFiresStartWhereAndWhenThePublishedModelSays` and `ATickIsRefusedIfASpotFireCouldStartWithinTwo` | The hold that it checked is gone |
| The unit tests that need embers set `embers.delay_s`. Those with `kNearEmbers` throw more, and the late fire at a corner runs for 480 s in place of 360 | They end before a spot fire would start by default |
| `test_other_coordinate_systems_give_nearly_the_same_fire` has no embers | Each grid draws other embers, and they now move the fire by more than its limits, which are unchanged |
| The `.lcp` of `test_every_form_of_one_landscape_gives_the_same_fire` has zeros in its last two bands | They were copies of other bands, and are now read as crowns |
| "headings of the fuel moistures" is expected of a table with no weather, and not of a `.wxs` | That is now read |
| `examples/wildfire.toml`, `valley.toml` and the benchmarks set `embers` | It keeps their fires within 7% of their size. With the defaults, embers cross the README's firebreak |
| The wildfire's two known digests, and `santa-ana.jsonl` | Its rules changed |

## Handing etcd's lead to a slow member

`test_etcd_slow_disk.py` first gives the lead to a member whose syncs take 100 ms. Raft abandons a handover after one election timeout, which fell from 300 to 150 ms with the replicas,
and that member needs up to three syncs to take the lead. So the test often never reached what it checks: it failed once in CI, and seven times in seven on another host.
Its members now have an election timeout of 1 s, and it passed four times in four. The disks, the assertions and the limits are the same. It is stricter in that no election can take the lead away in the supervisor's place.

## A second reader, on the changes that came with rebuilds and the router

This reader is a model that wrote none of them. It read every changed or deleted line under `tests/` from 48d4f15a to 06e14771, and ran only what the verdicts say.

| change | verdict |
| --- | --- |
| `test_etcd_slow_disk.py` gives all members an election timeout of 1 s. | The diagnosis is right, but it was **an easier timing** than the repair needed. The timeout also bounds the slow member's own handover, which is the thing tested, and users have 150 ms for that. Only the two fast members now have 1 s, and it passed 14 times in 14 at a load of 80 to 110. That last change is this reader's, and has had no second one. |
| `AFrozenMachineReceivesLittleThatItDoesNotNeed` turns the router off, and a new test has it on. | As strict without the router. **Looser with it**, which a cluster of that size now has. The first routed form allowed 4 more messages than in a run without a freeze. It was marginal, and its replacement allows 10, as the old test does, and up to 40 greetings and acknowledgements besides, with no run to compare. |
| Six seeds in eleven rebuild, and the simulator's client repeats some queries. | The checkers are the same, but this is **another workload for every seed**. With one replica, the default of rolling back is tried by about half as many. Seeds that are kept for an old bug, such as 219, 342 and 495, need no longer tell its story. |
| Three failing seeds have left `tests/known_issues`. | Sound. Each has its cause in the journal, and a test: transcripts 234 to 236, and one of `StoreTest`. |
| The checker of late workers excuses more. | **Weaker in three narrow ways**, each with a reason. Reports are excused through the tick after the last one reported, where it was the last one with a marker, and a new test bounds that. An heir's frames may be repeated below the horizon at which it was named. And routed workers may speak of a second hop with a quarter of the neighbours. `ReplayPart` is not judged at all. |
| `ownership` lets a frame go to an heir, and `whole-answer` joins packed rows. | As strict. Only epochs that the heir takes over are excused, and the rows are counted before they are joined. |
| `test_fault_cut_paths.py` has lost its xfail, the salvage trials judge their record, and `indirect` must show routers. | Stricter. But `indirect` now always has routers from three machines up, so **forwarders without a router** run on real processes only in smaller clusters. |
| `valley.toml` and `examples/wildfire.toml` set `embers`. | The same workload, as near as the new rules allow. In 600 ticks, old and new have 72 and 74 embers and 1.11 and 1.10 million cells in the example, and 13 and 9 embers and 0.36 million cells in the valley. |
| `test_other_coordinate_systems_give_nearly_the_same_fire` has no embers. | **Weaker**: its workload was eased so that its limits would hold, and it no longer shows that embers are thrown the right way on a turned grid. It is no fault test. |
| The wildfire's other tests, its digests and `santa-ana.jsonl`. | Sound, since the rules changed. The new digests come from the code itself, so they show only that it stays the same. The table above omits that `EveryArrivalLiesInTheTickThatFirstShowsIt` has other embers too. |
| `AreKeptThroughAPassingLackOfProcessorTime` no longer makes the workers equally fast, and watches for 30 s. | Stricter. |
| `an_input_bound_to_a_published_tick` doctors the input that was first sent last. | As strict. The checker is unchanged, and the old choice could hit an input for which tick 1 was no breach. |
| Transcripts 04 and 19 follow the answers from the published tick. | As strict. Both still hold an answer back until its tick is published, or while its owner is behind. |
| `WithholdsAcknowledgementsWhileTheDiskLags` sends 17 MiB in place of 65. | Stricter, with the lower limit. |
| Four cases of `test_compile_errors.py` are gone, and `test_deploy.py` unpacks two packages. | Sound, since the list of misspellings is gone. The development package is tried only as a tarball. |
| The patches of planted bugs, and the fixtures of the other unit tests. | As strict. They follow the code, and no expected value is looser. |

## A planted bug that the sweep seldom reached

`new-gateway-answers-early` shows only if a gateway is replaced while it is ahead of the leader. After the seeds had changed, a sweep of seven minutes on a busy host had not yet caught it, and we ended that.
A scenario now makes that happen eight times, and the same checker must fail it. That caught the bug with six seeds of six. It no longer shows that the mixed sweep reaches this case.

## A second reader, on the last two changes

This reader is a model that wrote neither. It read the tests and the code under them at 348c1861, and ran nothing.

**`test_etcd_slow_disk.py`, against 48d4f15a: as strict.** The disks, the assertions and the limits are the same. Only the two fast
members have 1 s, and that bounds their handover to the slow member, which is the test's preparation. The handover that is tested is
bounded by the slow member's timeout, which is still the users' 150 ms. The fast members now wait a second before they stand for
election, so an election is less likely to do the supervisor's work for it.

Two small things are easier. The heir waits longer for its votes, though the other fast member's is enough. And the fast members
refuse the slow one's bids for longer. The test never asserted that the lead stays away, so nothing shows that at 150 ms.

**`new-gateway-answers-early`: the product is tested more strictly, but the proof of the checker is weaker.** The sweep is unchanged, and the
scenario is an addition. The planted edit and the checker that must fail are the same, and `run.py` demands that the scenario passes
without the bug. It is weaker in three ways:

- The scenario's plan has `clients = false`, so it sends no query, and `in-order` can catch the bug only in the status. The sweep has a planted
  bug for that already, `status-goes-back`. **Nothing now shows that a new gateway's early answer to a query would be caught**,
  which is what this bug is named for. A query to the new gateway in each round would mend that.
- It has two replicas, where the sweep also has one.
- The sweep was ended before its 10,000 seeds, so we do not know whether it still reaches this case.

## The changes that were to make the suite steady

The reader is a model that wrote none of them. It read each change to a test or a harness from 17ac65be to dcc551f1, and the source's changes
beside them. Those not listed wait for what they had hoped for, or add demands, and are as strict.

| Change | Verdict |
| --- | --- |
| The strikes that depose no leader (894f9a96) | **Weaker.** An event loop that blocks uses no processor time, and was excused. A start with one leader is demanded again (91c5d517). |
| Two rotten members (e33b8ba8) | **Weaker, and still so.** Some new leader must name both, where the first had to. The product loses the check in an election, and should repeat it. |
| Heights in feet (1d297190) | **Weaker, as the product is.** Gentle land and tall trees in feet pass with a note again, and those cases are gone. |
| Ctrl-C and a slow save (32b88ae2) | New, but it passes if `up` never tries to save. The test at a terminal demands the save. |
| A killed replica (3773434a) | Sound. It checks more records. Only the frozen replica's test now asserts `unprotected_shards`. |
| The endings' limits (654a2ec5) | Sound. The exit and its status are demanded, but no longer its speed. |
| The series with `--balance off` (eb3197c8) | Sound. They test the tools' figures, and other series keep the balancer. |
| The long hello (e087821d) | Sound. Its 10 s begin before the handshake's own, so that timeout cannot pass it. |
| The waits through 503 (9447f245, a4d98ed8) | Sound. A lasting 503 fails, and the first other answer is judged. In `test_bounds.py`, `/readyz` may give any answer before its 200. |
| The next gateway (dda6a55d) | Sound. A command that always asks the wrong gateway fails. One that does so only when it is slow would pass. |
| Bad memory (87075e6d) | Stricter. A gateway with an alarm publishes no more, so its tick is a firm bound. |
| The cut of 0.8 s (4f3ea70f) | Sound. It does cut: the gaps were 1.6 s. |

The same reader changed these, and [another has checked them](#their-second-reading):

- Seven tests hoped that their fault came before a finite run's end (bd1d28f4). They now go on past it. Five were run with the fault 12 s late, and passed.
  Those that had finished now end by a stop or a pause, so a finish after a death is left to `test_fault_up.py` and the test of the other roles.
- The budget of kept checkpoints is now filled (c2812f55), and `victim` waits for a leader (b33b9753).

Two suspected races did not show. The day's news left 270 cells for each of 30 pairs of ticks, of at least 306 before. And the run in
which a worker keeps its pages has no end in reach: it passed with its fault 12 s late.

### Their second reading

Another model, which wrote none of them, read the changes from dcc551f1 to 44e86607. It ran each changed test once on a busy machine, and all passed.

| Change | Verdict |
| --- | --- |
| No run finishes before its fault (bd1d28f4) | Sound. Each compares at least as many ticks. The endless scenarios keep their cells (10,072 and 8 million at tick 699), so a late fault still has work to lose. A stop is answered before its save, and so before the gateway goes. **One loss:** with its first gateway frozen, `up` is now seen to end after a stop, and no longer after a last tick. |
| `await_rollback` (bd1d28f4) | Sound if the gateway has all the old generation's ticks when it hears of the new one. That was not proved. It matters only if the fault comes after the old last tick, and could fail a test but not pass one. |
| The budget of kept checkpoints (c2812f55) | An addition. Over 2,228 ticks they took 267 or 268 kB once thinned, between limits of 175 and 350. |
| The strikes that depose no leader (91c5d517) | Stricter than at dcc551f1, but **weaker than at 17ac65be**: it starts again for up to four minutes, so an event loop that blocks in only some starts passes. |
| `victim` waits for a leader (b33b9753) | Sound. With none it still fails. |
| An input after the final snapshot (61e92ed6) | Stricter. A withdrawal must be said, with status 1, and every other status must still be 0. As before, it must freeze each machine within its 5 s of lingering. |
| Stalled coordinators (61e92ed6) | An addition. Each step waits for its condition. Only the product's own 30 s bound the stop. |
| A KML with prefixes (6a0b7c70) | An addition, with no timing. |

## The rebuilds' restored tests, and the coarse windows

The reader is a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| Three workloads and two limits (95ee57ab) | Stricter. They are as they were before 63ddd4c and 3a1c58e, and the comparison stays. With the two new tests, they pass seeds 1 to 4. |
| Six workers in use (8a975d20) | Stricter, and as first written. |
| The wait for the rollback (8a975d20) | Sound. It must still come during the cut, and a save must now follow it. A save before it no longer fails the test, but every tick is still compared. |
| Full rows in a window (2f2c1301) | An addition. It has only one field, so the offsets of further fields are left to the tests on real processes. |

It also tried 3d9701a4 on real processes, with clients' records held against `reference`. In 146 episodes, workers were killed or stalled, alone or with a
cut in the crew or the death of a store, a second worker or the leader. None rolled back, and all of about 10,000 ticks were right. The longest wait was 3.2 s, with a cut.
In another trial of mixed faults, 821 coarse windows equalled those of the tests' own hotspot.

### A second reading, up to 7d5da927

Another model, which wrote none of them, read the diffs and the harness. It ran no test.

| Change | Verdict |
| --- | --- |
| The wait for the rollback (8a975d20) | **The original was wrong**: a save from before the cut could end its wait. The new generation and a save are both still demanded during the cut, and the save must now be 15 ticks beyond a tick seen in that generation, which is stricter. **Its time is looser**: the rollback and the save each get the harness's limit, where they shared one. |
| Six workers in use (8a975d20) | Stricter. |
| Every change under `tests/` after 3d9701a4 | Additions. No assertion, limit, seed or workload was changed, and the tests that are expected to fail are all new. |
| Sixteen tests at once in CI, in place of twelve (8d7ff957) | No looser. The limits are the same, on a busier machine. |

## From 7f33610e to 3a65ff80

The reader is a model that wrote none of them. Changes that are not listed only add tests, or what those need.

| Change | Verdict |
| --- | --- |
| Refusals where units were assumed (ec04272e) | Stricter against misreading. Fewer files of `hour` must be taken, as the changelog says. |
| The known issue's tests (ec04272e) | Their cases pass, but **they were deleted while the bug remained**. They are back, with the cases that still fail. |
| The import names each unit that it assumes (ec04272e) | **Looser.** It was deleted, and three assumptions became silent. The notes and a test of them are back. |
| Three heights of trees in the shared landscape; other hours for added ticks (ec04272e) | Changed workloads, which the new refusals require. The assertions are the same. |
| Every worker dies under a named place (9b6ff13f) | The original was wrong, since a spare's death begins no generation. It no longer has a survivor that rolls back. [A trial](analyst-on-perimeters-and-places.md) covered that once. |
| The late input comes through a pause (f8d18480) | As strict. The input still follows the snapshot. |
| A feed at the end (da46ed7e) | Stricter. It counts the acknowledged inputs. |
| Paused at an ignition (56e60ea9, 5c7416f8), an alarmed gateway (306104d6), a lost check (27070fa6), leaders that change (665129cb) | Stricter. They must now pass. |
| Two reservations (56e60ea9), `LogTrust` (1f00a48b), real ids for spares (fbf7977f) | As strict. |
| Trials ask for a rollback (47ca0e6e) | No assertion or limit changed. The rest of `defaults`, and the tests that use `init`'s defaults, now rebuild. |
| Four seeds leave the known issues (deb36392) | They could not fail before. One is now a test, and unit tests stand for the other three. |
| Routers close links (661ab304), and their fixture passes over frames (e6bc5a18) | As strict. Only a link that was closed is no longer counted, and only new tests send frames. |
| No stage for packing (3276bcc7), and packed rows from a capture (63ade432) | As strict. The tasks and the size are still exact, for a form with a heading in each block. |

## The protocol's and the queries' tests, from 7f33610e to bc2b7978

A second model that wrote none of them read these. No existing transcript, planted bug, swept seed or scenario's limit was changed.

| Change | Verdict |
| --- | --- |
| Trials ask for a rollback (47ca0e6e) | As strict, since each runs as it did. But those trials no longer run with `init`'s default. The rest of `defaults` still excuses a rollback, so only `test_fault_rebuilds.py` demands a rebuild. |
| The rebuilding trials name no `--recovery` (47ca0e6e) | Stricter. They also check the default. |
| A capped machine is named in a run that rolls back (3e44d6f5) | As strict as before the default changed. The new trial for rebuilding asks less, since an idle machine needs no name. We saw that race too. |
| `bench/harness/capped.py` asks for rollbacks | The same workload as before. |
| Packed rows come from a capture (63ade432) | The rows are checked as before. **The size is looser**: a line of 70,000 may have 4,110 bytes of headings, where it had 20. That is the new form's exact size. |
| No stage for packing (3276bcc7) | As strict. The tasks of the other stages are the same. |
| The simulator closes links (661ab304) | As strict. A pair of machines stops counting only when no process of either has a link in use to the other. |
| Three scenarios leave `KnownIssue` (665129cb, 27070fa6, 50c54f6c) | Stricter. Their bodies are the same, and must now pass. |
| Four seeds leave the known issues (deb36392) | No looser. They were allowed to fail. |
| `least_threads` (635098ef), a writer's number of chunks (7db44d8e), frames in the routers' fixture (e6bc5a18) | The old tests keep their values. |
| The cipher of TLS 1.3 (39e582c5), a shard of few chunks (d86e2a34) | Stricter. Each adds an assertion. |

One change of source narrows the tests. Since 3f671d6f, the sanitizers run a plainer loop of hotspot's rounds than the one that is shipped. The golden runs check that one's results.

## From 4fdc69b8 to a1e99fae

A third model that wrote none of them read these, and did not run them. No limit, seed or fire was changed. Three transcripts and a router's test are new.

| Change | Verdict |
| --- | --- |
| The workers are counted once the lost ones are given up (e0fcfbda) | As strict. The count is the same, and the new wait names both workers. |
| Four workers are three shards and a spare (9c4aaaeb) | The original contradicted the new default. Stricter, since it counts the spares too. |
| A series asks for rollbacks (3760bcef) | As strict. It tests the harness, and needs faults that hold up the ticks. |
| A hung worker may be rebuilt instead of named (d069abd9) | As strict. Only a rebuild of that worker counts, where any rollback does. It could be one on a suspicion just before the fault. |
| A second attempt after a rebuild (d069abd9) | **Looser**, and wholly taken back by 714ceabd. |
| A checkpoint survives its leader, and ticks go round a cut path, only with rollbacks (714ceabd) | As strict as on 7f33610e, but **narrower than the guarantees**. Neither trial now runs with `init`'s default, under which a rebuild on suspicion can void that checkpoint or empty one end of the path. [The audit](audit-of-the-release.md) cuts paths and kills leaders with that default, but does not ask that the same checkpoint is saved. |

## With the changes for speed

A model that wrote none of these changes read them. Three are looser than they were, and say so.

| test | change | the reading |
| --- | --- | --- |
| `AFrozenMachineReceivesLittleThatItDoesNotNeed` | The leader's probes are limited apart, to three, and only with rebuilds. | **Looser with rebuilds**: six messages in all, where it was three. The probes are needed to take the worker back. Without rebuilds it is stricter. |
| `ColdNetwork.TicksWaitIfEveryMachineIsDialled` | The median of five draws must be slow, not the first. | It is a control, and promises nothing of the product. **One draw may now be fast**, but three must be slow. |
| the checker `late-worker` | A failed link excuses copies through the tick after the sender's last, as with replicas. | **Looser for a link that was idle.** The peer in seed 850 was dead, so the copy was due. |
| `LargeParts.TakeNothingFromLateTicks...` | It became `TakeOnlyTheirEvenPaceFromLateTicks`. | It asserted the rule that [even saves](even-saves.md) replace. The new one bounds the save from both sides. |
| two of `shard_test.cpp` | They count all messages and bound each buffer, where they expected exactly three and one. | The number of buffers was the old outbox's. Both still show that messages leave before the step ends. |
| K57's expected failure | It also expects the routers' upkeep to pass its limit. | It is one more limit of the same scenario, broken only with rebuilds. We did not find out which change made it show. |

### A second model's reading, with its objections still open

It read the tests and the guarantees, and ran nothing.

| what | objection |
| --- | --- |
| K57's expected failure | **Looser, and not justified.** Its list caught a newly broken limit, the routers' upkeep, under the default recovery, and was then widened. Trace that and fix it. |
| `test_series.py` | **Looser.** Five tests roll back, where one did, and that was changed after a failure. Keep one on the default, and list that a stall can leave a machine without tiles. |
| guarantee 24 | **Weaker than at 3dd28d8b.** Its limits include timeouts and failed attempts, which are bugs and no fault model. **Met:** it has its old words again, and a rebuild has no timeout. Four attempts can still be defeated by further faults, as at 3dd28d8b. |
| guarantee 14 | **Weaker.** From 16 stores on, a minority of full disks can halt the run. The reader did not verify that the fix of the witnesses needs this. **Met:** the promise is back, and marked as broken by K153, from 20 stores on. |

Since then, guarantee 24's limits have lost the timeout, and a failed attempt is repeated: see [the bug](bugs/bug-rollbacks-that-no-limit-listed.md). One test of `test_series.py` has the default recovery again.

It found K68's story and K71's moved test stricter, and the changes to `store_test.cpp`, `links_test.cpp` and `pages_test.cpp` as strict or justified.
`test_removal.py` and `test_salvage.py` are looser, as the price of fixing two losses. Guarantees 4, 7, 8, 17 and 19 stand in for no fix.

## A second reading of the tests that changed between 5fb53fc4 and 085fc5ab

A model that wrote none of the changes read the whole difference in `tests`, `web/test` and `bench` (which has none). It ran nothing, so "fails without the fix" was not checked for any test.

### Objections

| test | change | reading |
| --- | --- | --- |
| 1. K123, now `test_ctrl_c_during_a_recovery_saves_the_run` | The assertion passes if the run was saved **or** 10 s have gone by. A frozen lone worker under `--recovery rollback` replaces a kill among four under `rebuild`. | **Weaker.** `up` itself tries for 10 s, so an `up` that tries and saves nothing always passes. Only an early exit fails. No test sends Ctrl-C during a rebuild any more. Drop the `or`, giving `up` more time if need be, and add the rebuild. |
| 2. K24, now `Rebuild.APathWithinTheCrewThatWasCutIsSoonFoundAtAnyAge` | The limit of 1 s and all five cases stay. The expected failures ran seeds 1, 2 and 3, and 5 too at 40 ticks. Now only the default seed runs. | **Seeds were dropped.** At 20 and 40 ticks the bug showed "only with some seeds". Run those seeds again. |
| 3. K100, `test_small_workers_load_a_tick_within_their_limit` | The disc grows to 1,900 by tick 300, not to 1,369 by 200, at 20 ms a tick. Twelve kills, half a second apart, became three, each of a run at rest. It awaits a rollback after each. The limit of 52 MiB stays. | **Workload and timing changed**, and the message of 8c36e4b3 does not say so. The bug also showed in a crew's loading, which the test does not demand. Restore the kills, or show that this shape fails without the fix. |
| 4. K99, `test_a_full_run_still_answers_after_a_worker_has_restarted` | The first kill no longer waits for the further ticks that are tried after 10 s. The answer may take 240 s, not 10. f6966f5d took `saved_tick == tick` out of the wait, for 3 as well. It restarts two workers, not one. | **Timing changed**: the run may be less full than the bug needed. The two new `FullMemory` scenarios make up for much of it: they wait 40 s, and one demands that the published tick is saved. Restore the wait, or show that it fails without the fix. |
| 5. `Rebuild.ARollbackForLackOfRoomIsExplained` | The killed worker stays away. The helper stops at the first `rebuild_failed`, not at generation 2. | **The fault changed, and it is weaker:** it reaches no rollback, and a run that hangs after the message passes. Use a grid that fits the survivors, and await generation 2. The helper's other two users are no weaker. |
| 6. K104, now `test_the_final_snapshot_takes_over_the_records...` and `Kept.*` | A limit on fresh bytes became "the same file as before the end" and counts of fetched records. | Fair for a long launch. But it waits for the copy before it stops the run. **The old case, an old run that is resumed and ends at once, has no limit now**: nothing is fetched, but all its records may be copied. Test that, or name it as a limit. |
| 7. Checker `copies.cpp` | It allows the removal of an unlisted archive once the log lists a later one. | K120 needs that, and listed archives stay guarded. But it is **looser than the rule**: it does not ask that the later entry is witnessed. Only transcript 620 does, and no planted bug removes an archive. |
| 8. K59's seed `910005015 --rebuilds --routed` | Deleted. Transcript 641 tells its story. | The story is the same bug. But **the seed now runs nowhere**. Add it to the fixed seeds in `tests/simulation/CMakeLists.txt`. |

### What was done about them

Nobody has read these mends but their authors.

| objection | answer |
| --- | --- |
| 1 | The `or` is gone, and a test sends Ctrl-C during a rebuild. Both fail without the fix. |
| 2, 5 | All the seeds run again, and seed 3 found a crew with nothing to replay that still waited for the link to break, which is fixed. The lack of room is followed to its rollback. |
| 3 | The first workload and all twelve kills are back. It passed in one run without the fix, as it often did. `FetcherTest.HoldsNoMore...` fails without it. |
| 4 | Both waits are back, and it fails without the fix. **The answer may still take 240 s, and not 10.** |
| 6 | **Not as strict.** That case is listed as the rest of K104. |
| 7 | Two stores must have witnessed the later archive's entry. **That is less than a quorum**, and no planted bug removes an archive. |
| 8 | The seed is among the fixed ones. |
| the frozen node's race, below | A pause now holds the run. The other tests there are unchanged. |

### New tests that depend on the host

None asserts nothing, though 1 above comes near. None orders its events by sleeping: the only new `sleep`, in `test_nodes_wait_beyond_their_grace...`, is the length of a fault.

| test | change | reading |
| --- | --- | --- |
| `test_a_node_that_was_frozen_until_the_others_had_gone_exits[last tick]` | new | It must see five workers and freeze one before a run of 6 s ends. It may fail on a crowded host. |
| K105, `test_a_join_does_not_wait_for_a_silent_member...` | 12 guests in 24 s, for 5 in 6 s | Same bug, by the wall clock. The limit is just the bug's own cost, so a bug of half the size passes. |
| `test_staying_nodes_end_well...` | new | It must freeze a node within a run of 2 s. If it is late, it misses its case and does not say so. |
| `test_rebuild_limits.py` (K113, K114, K116) | moved; K116 now demands its move | Same bugs, workloads and assertions. They forbid a rollback on real processes, which a long stall might cause. |
| K4, `test_forgotten_wrong_tick.py` | moved | As strict. It still skips if no wrong tick comes in time. |

### No objection

| test | change | reading |
| --- | --- | --- |
| K3, `test_unchecked_replica.py`; two tests of `test_doubted_ticks.py`; `faulty_model` | The model refuses to step a tick twice, so that a wrong tick can still be saved. | The workload changed, of necessity. Same assertions. The old workload is a new, stricter test. |
| `Rebuild.AReplayThatIsWellUnderWayOutlivesALaterSave` | The victim is frozen, not killed, and its part is held back. | The fault changed, so that the case is still reached. Same assertions. |
| `SlowSpare.CostsNoRollback...` | no rollback; 4 s for 20 | Stricter. |
| `ACutPathWithinTheCrewCostsAtMostThreeSecondsMore...` | merged into 2 | Stricter: 1 s for 4. |
| `ALogThatHasGivenWay...`, `ACrewThatDies...` | They demand the logged reason. | Stricter. |
| K20, K28, K29, K40's scenarios | renamed into the ordinary suites | Unchanged. K40's rest is a new expected failure with the same limit. |
| `RebuildingRun` | moved to a header | Unchanged. |
| `TimedModel` | It passes the model's extras on. | Every simulated run now takes the paths with extras, if its model has them. No limit changed. |
| `FaultInjector::fail_stepping_worker` | It skips an empty roster. | The harness crashed there. No other draw changes. |
| Two planted bugs | They follow the code. | The same bugs. |
| Transcript 14 | The job is held earlier, on the standby. | Same demands. |
| The transcripts' `wording.cpp` | A status also shows `ending`. | Only adds. |
| K120, K125, the cut gateway: transcripts 620, 640, 685 | moved | 640 is the same. 620 has 10 s for 60, and demands the wait for witnesses. 685 has 4 s for 10. |
| K68, `test_inputs_under_way.py` | moved | Same stories. |
| K12, `StarvedCoordinators.*` | simulated; 40 turns for 12, with the same limit of 6 | Stricter, but no longer on real processes. |
| K143, `SavedAge.OutlivesTheLeaderAndEveryGateway` | simulated, with later saves held off | Same bug, with a limit on both sides. |
| K102, `AdvisedDisks.NeverFillUp` | replaced, and simulated | The old test demanded one shape of fix. The new one demands the promise, also for the reported one worker and six stores. |
| K41, `Vetting.AnInputThatIsFarTooLarge...` | It counts a small model's questions, where it timed the wildfire. | Same cause. The 0.5 s are no longer tested. |
| K101 | moved; it waits for the last halt, not the first | Stricter. |
| K142, `test_lost_archive.py` | The stores are killed too, and the snapshot is checked. 240 s for 15. | Stricter but for the time. |
| K106, K111 | moved; 240 s for 3 and 8. K111 demands the advice in the status. | Same bugs, which never ended by waiting. |
| K124 | A lock holds the snapshot back, in place of frozen stores. It demands exit status 0. | Same wait, with no race. |
| K80, K82 | moved, with the ordinary fixtures; K80 first awaits its workers | As strict. |
| The forced upgrade | moved; `==` and `< 15`, for `<=` | Stricter. |
| K112; `brittle_model` | also a burst, the statuses, and a model with a thread | Stricter. |
| K67; `writer` in `test_export_files.py` | a really killed export beside a living one | Stricter. The helper's default is as before. |
| K15, `test_scattering_inputs.py` | Three became two. | The first was the first half of the second. As strict. |
| K16's expected failure | renamed, and now under K103 | Unchanged. `test_abandoned_parts.py` has K16. |
| K37's expected failure | The frozen machine has its own folder. | It shows what is left. The old case is an ordinary test. |
| Two tests of `test_endings.py` | a second SIGTERM; `ended` is removed | Both keep their case under the new behaviour. Same assertions. |
| `GivesUpOnASilentMemberOfEtcdAfterTenSeconds`; a comment in `test_slow_exit.py` | 3 looks for 4 | As exact. It follows a change of behaviour. |
| `Vetting.AMemoMustFit...` | 10 MiB suffice, where 8 did | A limit was raised, but it is K101's stated cost, and no fault test. Both refusals stay. |
| `snapshot_series_test.cpp`, `partial_observations_test.cpp`, `quarantine_test.cpp` | They follow changed signatures. | Same assertions. |
| `test_a_traced_step...` | the default recovery again | Same assertions. No fault test. |
| `test_slow_ticks.py`, `test_upgrades.py` (K126), `test_map_what_ifs.py`, `test_weather_messages.py`, `tests/frozen` | more launches, cases, assertions and one fixture | Only add. |

## A second reader, on the tests that changed after 085fc5ab

A model that wrote none of them read the difference, and ran nothing. No test was deleted. Objections 2, 3, 5, 6 and 8 of the last reading are met. These stand:

| test | objection |
| --- | --- |
| `test_a_rebuild_waits_for_a_tick_that_is_not_yet_due` | **It is weaker.** It lost its balancer after it had failed through the product's fault, and K160's expected failure is not strict. Restore the workload, and fix the system. |
| the test of Ctrl-C during a rebuild | It accepts a rollback too, and nothing holds the rebuild open until the signal. So it can miss its case. |
| `test_a_full_run_still_answers_after_a_worker_has_restarted` | Its answer's limit of 10 s has not come back. |
| the checker of removed archives | No planted bug shows that it works. |
