# A member of etcd stayed out for a minute after a first start that was cut short

**Found by** a model that tested the stores, in one of 42 power cuts during a branch's first seconds.

**How it showed.** The power failed before etcd's first election, and one disk was then emptied. One member stayed out for 60 s before it rejoined, and the new run waited for it.

**Cause.** etcd's token is the sum of every member's lot, and the emptied disk drew a new one. The members without entries founded a cluster with the new token.
The one that had written its first entries started from those, and so belonged to a cluster of its own.

**Fix.** A member notes the sum with which it founds. While no member has seen an election, it founds again if the sum has changed.
It does not otherwise, since it may have voted already in the cluster that the others are founding.

**Test.** `test_a_founder_founds_again_with_the_others_if_a_disk_is_emptied_before_the_first_election`.

**Cost.** One more small file, `etcd/founding`. A member that keeps running while another's disk is emptied still takes the minute.
