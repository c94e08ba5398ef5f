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
| No more than a minority of the stores is destroyed. | Sound: the brief asks for a halt without a quorum, and the simulator demanded progress. |
| A store and a whole checkpoint are never both destroyed. | Sound. Waiting for a store that may have the last copy is right. |
| A folder is synced when a store starts. | Sound: `src/io/disk/folder.cpp` does so. |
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

## Changed while mending what the audit found, and so in need of another's check

- `test_a_member_that_dies_comes_back_as_somebody_new` allowed a new identity after a kill. It now demands the old one, and a
  new test demands a new one for a member whose data is damaged.
- `assert_right_so_far` in `test_machines.py` failed twice by adding 10 to the status's `tick`, which is now null while a new
  gateway cannot know it. It waits for a tick instead, and then compares at least as many ticks with the reference.
