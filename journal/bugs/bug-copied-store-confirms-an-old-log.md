# A backup and an empty disk confirmed an old log

**How it showed.** An input was acknowledged while machine C was down. After a power cut, A came back from a backup, and B was replaced by an empty machine. The run went on without the input.
Found by a model that tried suspicions from the code on the real programs.

**Cause.** The leader allowed for one bad disk of three, though it could have seen two.

**Fix.** A store says whether its file `witness` was made later than it was last written, as `cp -a`, `rsync -a` and `tar` leave it. That needs no new file, works on older folders, and ends by itself
once a trusted leader has the file written again. The leader counts copies and empty folders as bad, and the rest must still meet every quorum. Otherwise it waits for `trust-log`.
If every folder with data is a copy, the run was moved or restored as a whole, and goes on.
Nor do copies count under a leader that has written to etcd without a lapse since it trusted the log. At first they did, and `test_full_disks`, which moves three stores of a running cluster, halted.
To count an empty store as away would have been simpler, but breaks guarantee 19.

**Test.** `test_a_backup_does_not_confirm_the_log_of_a_machine_that_was_away`.

**Cost.** Whoever moves most of a stopped run's folders, but not all, must give the word once.

**What was left**, until [an empty disk ceased to confirm a log](bug-empty-disk-confirms-a-restored-volume.md). A disk's snapshot keeps the dates too. Let C fail at time t, A be put back to t, and B be emptied. Every block then equals those of a power cut at t that cost B its disk, from which
guarantee 19 resumes. The same holds if both A and B are put back, and for a log from before a retirement whose retired stores all return. That C was away is written only on the disks that are gone.
So no rule tells them apart. `tests/known_issues/test_old_witnesses.py` shows it with a copy that has new dates. That one could be told by a recorded inode number, but those change by themselves on some file systems.

**A second reader tried to refute that**, and failed.

| what might tell them apart | why it does not |
| --- | --- |
| C's disk is older than A's, so C was away | Not if the snapshot is from when C failed. And a power cut during C's absence, which costs B its disk, looks the same. That is one bad disk, so guarantee 19 resumes. |
| A's disk is older than C's | So it is if A was away at the power cut. |
| the clock | A long power cut takes as long. |
| A and B note C's absence before they acknowledge more | The note is on the two disks that are gone. |
| a worker, a gateway or a store that is not lasting has seen more | A leader already halts for a position that contradicts its log. Of three machines, none is left. |

Asking for the word after every power cut would do, and breaks guarantees 8 and 19.

**A side effect.** At first every heartbeat carried the flag. That one byte changed the simulator's timing, and `Eviction.SparesTheWorstOfManyBusyLinks` then had a tick of 1,167 ms where 1,000 are allowed.
The flag is now sent only when it is set. That test's [margin is thin](bug-slow-link-margins.md) all the same.
