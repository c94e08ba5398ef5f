# A member of etcd started among others with whom it had not compared its log

**How it showed.** [The newest member](bug-newest-log-replaced.md) reached an old quorum's etcd, but not its `node`s. It was meant to copy its data aside and then start.
If the copy failed, a later try started it without one. And a copy that succeeded had to be put back by hand, before three more starts of that kind pushed it out.
Found by a second reader.

**Cause.** The need to compare was forgotten as soon as a start was tried, and not once it had succeeded. A member that had failed to start twice, or whose machine
had rebooted, also took another path, which asked only whether the others had a quorum.

**Fix.** There is one rule for every path, and a copy no longer stands in for the comparison. A member under `node` that has been away, or whose disk is in doubt, starts only
on answers from a majority of the supervisors, itself included. It counts as away until it has so started.

**Tests.** `test_no_member_starts_before_it_has_compared_its_log` and `test_the_newest_log_outlasts_an_old_quorum_whose_nodes_do_not_answer`, in `tests/cluster/test_forked_log.py`.
Both fail without the fix.

**Cost.** Such a member stays out for as long as most `node`s are frozen, or their port 6 is closed to it, even if their members have a quorum. It says so. The run goes on,
but with one member less to spare.
