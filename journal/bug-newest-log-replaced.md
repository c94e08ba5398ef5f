# Raft replaced the only log that a halted run could be mended from

**How it showed.** [A restored machine and one that had been away](bug-restored-machine-halts.md) made a quorum while the newest machine was frozen. When that one
came back the run halted, as it should. But its member followed the others' leader, and some minutes later `--refound-etcd` no longer helped.
Found by a tester of the fixes to etcd's members, on a lead from a tester of the operator's tools.

**Cause.** Only a member whose disk was in doubt asked whether the others had lost what it had committed. One that kept running, or whose `node` knew its disk,
never did. A halted run still writes to etcd, and once Raft's leader has dropped the entries that a follower needs, it sends its own database instead.

**Fix.** Two logs are forked if each lacks an entry that the other knows to be committed. A supervisor looks for that before it starts its member, and each second while
it runs. Without a majority on its side the member stops and stays out, and the others do not start before it has stopped. A member that has heard no majority for
a minute, or was frozen so long, is stopped until it can compare its log, because the leader's database might arrive sooner than the next look.

**Tests.** The last two in `tests/cluster/test_restored_machine.py`, and `EtcdStanding.ALogThatHasForkedFromAnotherNeedsAMajorityOnItsSide`.

**Cost.** After a minute without a majority, a member needs about two seconds more to come back.

**A second way.** Another tester of this fix lost the log in two tries of three, by starting the newest member while it could not reach the others. So after any absence a member now
starts only once it has heard a majority of the supervisors. If the others have a quorum but their supervisors do not answer, it copies its data aside first. The log was then kept in four tries of four.
`test_the_run_resumes_once_the_newest_disk_is_back` shows the wait, and fails without it. It used to wait for the lone member to run, so it no longer covers stopping a restored member that is running.

**What is left.** The leader's database can still arrive first after a pause that the machine's clock did not count, and an etcd of your own has no guard. And a log that was only copied
aside has to be put back by hand, which `tests/known_issues/test_newest_log.py` shows.
