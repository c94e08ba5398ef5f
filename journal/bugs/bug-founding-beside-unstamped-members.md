# An empty disk founded a second etcd beside members that had no stamp yet

**How it showed.** `test_a_machine_with_an_empty_disk_never_founds_a_second_etcd` failed on a busy host. Found by a tester of another fix, who paused etcd again and again.
The member with the empty disk founded a cluster of its own. It had no quorum and lost nothing, but the run went on with two members for minutes.

**Cause.** A member counted as blank until its first stamp, which its supervisor writes once it has seen it take a write within half a second. A slow etcd can serve a run for long before that.

**Fix.** A member whose log has seen an election is never blank. That held only under `--refound-etcd` before.

The same half second could hide a promotion: if etcd's answer came later, the supervisor never said that the member votes again. It now says so when it sees the member vote.

**Tests.** `test_an_empty_disk_founds_nothing_beside_members_that_crashed_before_their_first_stamp` and `test_a_promotion_whose_answer_was_missed_is_still_announced`, which fail without the fixes.

**Cost.** A founder that comes after the other two have held an election joins as a learner. Before, it could still found until their first stamp.
