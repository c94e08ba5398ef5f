# Four members of etcd out of five started with two old disks

**How it showed.** Two machines of five were down while an input was acknowledged. After a power cut two others came back with old disks,
and the fifth was late. The four went on without the input, and published ticks again with other digests. Found by the review of b246a04.

**Cause.** The comparison of logs allowed for one old disk, however many members there were.

**Fix.** A write is on a majority, and a minority may have forgotten it, so the comparison waits for every member.

**Tests.** `EtcdStanding.FourOfFiveCannotTellThatTwoAreNotOld`. `test_fault_members.py` draws such faults at random.

**Cost.** After a power cut five machines wait for the fifth, or for `--trust-etcd-disk`, as three wait for the third.
