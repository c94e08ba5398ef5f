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

**What is left.** The leader's database can still arrive first if the others have written for minutes and the member then meets them within a minute of its own
start, or after a pause that its machine's clock did not count. An etcd of your own has no such guard.
