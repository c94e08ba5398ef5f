# An empty disk and a restored volume confirmed an old log

**Found by** a model that tested the stores, on the real programs (U3).

**How it showed.** Of three machines, C failed, and A's volume was snapshotted. A and B acknowledged an input. After a power cut A came back from the snapshot, and B was replaced with an empty machine, as the manual advises.
The run went on without the input, and nobody was asked.

**Cause.** A leader allowed for a minority of bad disks, which of three is one. The empty disk used that up, so A was believed. [Copies show by their dates](bug-copied-store-confirms-an-old-log.md), but a volume's snapshot keeps those.

| sign that A may be old | why it does not close this |
| --- | --- |
| A and C stopped at different times | The snapshot is from the moment at which C failed, so they did not. |
| a mark outside the volume, in the cluster's folder | An image of the machine takes it back too, and a new machine has none. It would also have to be synced before each acknowledgement. |
| both had witnessed a clean stop | C may fail during the stop, and the others resume. |

None of them was built. In each case the disks equal, block for block, those of a plain power cut that cost B its disk.

**Fix.** An empty disk confirms nothing: beside all the empty ones, one store that has restarted is taken for old. The rest must still meet every quorum, or the status asks for `trust-log`.
At first that was left out [if the leader had watched etcd all along](bug-paused-leader-fills-an-empty-store.md), or if all stores were on one host.

**Tests.** Transcripts 526 and 527, `witness_change.pml`, `test_an_empty_disk_does_not_confirm_the_log_of_a_volume_that_looks_like_the_original` and `test_five_machines_resume_by_themselves_though_one_has_lost_its_disk`.

**Cost.** After a power cut, or a restart of another `node`, a new leader needs the operator's word if this many stores are empty or have a damaged `witness`:

| lasting stores | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- |
| now | 1 | 2 | 2 | 3 | 3 |
| before | 2 | 3 | 3 | 4 | 4 |

A machine that is replaced while the others run needs none.

**What is left.** Two restored volumes are believed if they and the empty disks are half of the stores or more. Nothing tells them from a power cut.

**On one host (K71).** A snapshot of a volume takes all of `up`'s stores back together, so they were excused at first. But folders can be put back one by one:
with etcd and one store restored, a second emptied and the third away meanwhile, the input was lost as before. The excuse is deleted.
So `up` asks for `trust-log` once it has lost one store's folder or its file `witness`. `test_an_empty_store_of_up_does_not_confirm_a_log_that_was_put_back` shows it.
