# A minority of old disks made a run diverge in silence

**How it showed.** One machine of three was down while an input was acknowledged. After a power cut a second came back from a snapshot,
and the third was late. The run went on without the input, its saved tick fell, and published ticks came again with other digests. It took
an external etcd, a mistaken `--trust-etcd-disk`, or a snapshot with `/dev/shm`. Two old disks of five did it too. If the late machine
returned after the next archive, it was not noticed, and its store deleted the last copy of the saved tick. Found by the review of b246a04.

**Causes, and what we do now.**

| cause | fix |
| --- | --- |
| A new leader believed any majority of the stores, though one may have forgotten what it witnessed. | A store's process may be old until it has synced the log's end for a leader that has written to etcd since hearing of it. Leaving out such stores, up to a minority, those that a new leader hears must still be half of all. |
| A position before the log's base contradicted nothing. | Each entry names its author, the books keep who wrote which entries, and a witness holds the author of its entry. |
| A store was told what to prune before the log was confirmed, and could be told to overwrite the very witness that had contradicted it. | A `Witness` goes only to a process whose own witness has been checked, and a store follows no `Keep` before that. |
| A witness file that could not be read counted as empty. | The store stays silent, and tries again each second. |
| New stores could make up for a majority that was away, and an older log does not list them. | Once three are listed or the run has begun, others are listed only while a majority of the listed ones is up and can write. |

We did not let shared memory vouch for a store, as it does for etcd's members, since a snapshot can hold that too.

**Tests.** Transcripts 55 to 57; `StoreTest`; `tests/spec/witness.pml`; and the simulator's fault "turn etcd and stores back".

**Cost.** Takeovers among stores that have kept running, and restarts with all the stores, wait for nothing new. After every store has
restarted, the run waits for all of them, or all but one of an even number, where a majority used to do. So two machines of three no longer
resume a run by themselves, with or without `--trust-etcd-disk`, until a store is started under the third's id. The same holds if one of
the two has restarted and the leader is lost before it has caught up. In 2,000 seeds the simulated operator had to replace lost stores in
128; before, it was 15 in 500. Adding machines no longer revives a run that has lost most of its stores: they must take the lost ids.
An entry grows by 9 bytes, the witness by 16, and the base by about 15 for each leader that has written.

**What that breaks.** "A majority of etcd's machines is enough, unless one has just rebooted" no longer holds where those three machines have
the only stores. `tests/known_issues/test_two_of_three.py` shows it, and passes without this fix. The two machines that are left cannot tell their
case from the one above, so only a word from outside can end the wait. We did not let `--trust-etcd-disk` be that word, since giving it by mistake was
one of the ways to lose the input. [A later entry](../bug-two-of-three-wait.md) has the proof, the cases that were won back, and a word of its own.
