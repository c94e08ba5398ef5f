# A branch halted for good if its first tick was late

**How it showed.** Four of a branch's seven machines started 8 s late. The run said that etcd had lost its whole log, and said so again after every restart. Found by a model that audited the release.

**Cause.** A `node` wrote the mark `begun` for any saved tick, and a branch has one before its first generation. The leader heeds such marks until it has had a generation.

**Fix.** Only a generation marks a run. Folders that were marked falsely must open too, so a machine now says which run it remembers, and a branch's leader ignores a mark of that very run.
A log that is founded again after a real loss has another id, so true marks still hold it back.

**Not chosen.** To ignore such a mark for every run would be simpler. But a plain run has no false marks, and its mark is the last guard if all disks go back to before its first generation.

**What is left.** A machine that polls no gateway writes a mark with no name. A false one must be deleted by hand, and is not written again.

**Tests.** `test_unstarted_branch.py`.

## The old run's `final`

A branch could also acknowledge an input up to 2 s before the `final` of its origin was removed. There were two rules for whose link it is: the node's knew the origin, and the gateway's did not.
They are one now. The node's also missed an origin with no tick, whose name has `none` and not -1. The test is in `snapshot_links_test.cpp`.

## Why a false mark with no name stays

No build since the fix writes a false mark. An older one that names no run has the bytes of a true one, which a machine writes if it polls no gateway.
To ignore it would let a branch whose disks are all empty begin again without its inputs. So the run waits, and its status names the file to delete.
