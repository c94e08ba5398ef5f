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
starts only once it has heard a majority of the supervisors. At first it could copy its data aside instead, which [was not enough](bug-member-starts-uncompared.md).

**A third way.** After a pause that the machine's clock had not counted, the leader's database arrived before the supervisor's next look. No clock can mend that, so the
comparison is now tied to the database itself. With TLS, all that a member is sent passes through its `node`. That holds back the request which brings a database, asks the other
supervisors, and passes it on only if a majority answers and the log has not forked. Raft's other traffic goes on meanwhile.
`test_the_newest_log_outlasts_an_old_quorum_that_it_meets_after_a_pause` fails without this, and `test_a_member_that_is_far_behind_is_given_the_leaders_database` shows that an honest one still arrives.
It costs such a member a second for each machine that is down, and it cannot catch up in this way while most `node`s do not answer it.

**Without TLS.** There etcd listened on its own port, so nothing of ours could hold the request back. We tried to win the race by comparing the logs five
times a second, and still lost the log in one run of three. Now the proxy that TLS clusters use stands there too. We first ran it in the `node`, which took five lines, but then
such a member no longer worked while its `node` was frozen, as it always had. So it is a process of its own, `etcd-guard`.
`test_the_newest_log_of_an_insecure_cluster_outlasts_an_old_quorum_that_it_meets_after_a_pause` tests it.

**A fourth way.** The guard borrowed the rule by which a running member decides to stop, and that rule overlooks a rival that is not running. So if the old leader's `node`
stalled for a second, the other old member stopped for the fork, the guard heard a majority and no rival, and the database went through. We found it by reading, and then lost the log
in three tries of four. The guard now asks only what matters: is a majority, this member included, seen to hold all that it has committed? An honest leader does, so one that is far behind
still catches up. `test_the_newest_log_outlasts_an_old_quorum_whose_leaders_node_stalls` tests it, but can pass without the fix, as it did in a fifth try.
`EtcdMemberStatus.ALogIsReplacedOnlyIfAMajorityIsSeenToHoldIt` has the rule itself.

What made us read was a failure of these tests with the same message, and most likely another cause. They paused the newest machine while the run went on, so the other two
could still commit entries that it lacked.

**A fifth way.** A supervisor kept only the last 64 terms, so enough elections hid the fork. It now keeps all that its log has had. `EtcdWal.ShowsAForkAfterManyElections` fails without that.

**A sixth way**, known only from reading. etcd keeps two files of its log, so after 128 MB of writes and a restart the old quorum's logs no longer reached back to the fork.
Once a log has a second file, its supervisor now keeps the starts of the terms in `member/term-starts`, with a hash, and reads them with the log.
`EtcdForkedWal.ShowsTheForkOnceItsOldFilesAreGone` tests the file. No test takes a real cluster through such a fork.

**A seventh way.** A member that joined after the fork, or was sent its leader's database since, knew no earlier terms. It passed for one that holds any older entry, and made a majority with the newest member.
Whenever statuses are compared, such a member is now lent the terms of another that has committed its oldest entry, in the same term. It writes them to `term-starts`, since the lender may be replaced next.
We had feared that a wrong history would keep an honest member out, because a fork can give two terms one number. So nothing is lent while the possible lenders have forked from each other.
We did not count a member without a history as one that lacks the entry: in a cluster whose members had all been replaced before, none that fell behind could ever catch up.
The tests are `EtcdMemberStatus.AMemberThatWasSentADatabaseHidesNoFork`, `EtcdForkedWal.ShowsAForkFromBeforeItsMemberJoined` and `test_a_member_that_is_far_behind_is_given_the_leaders_database`.

**An eighth way.** That loan came about a second after the member began to serve, and only if a `node` that knew the terms still answered. The rule is now that **a database passes only once its
sender's terms are on the disk**. The guard reads the sender's id from the request, finds it among the statuses, requires it to hold what this member has committed, and syncs its terms to `member/senders-term-starts`.
A learner's first database is no exception. So, by induction, every member has the terms since the founding. Nothing of etcd's is written.

| we weighed | but |
| --- | --- |
| counting a member without a history as one that lacks the entry | the loss becomes a halt, in a cluster that has lost only one disk |
| keeping the terms of whichever majority answers | one that is behind may not know the database's term |
| taking any member whose log ends in the present term for the sender | a fork can give two terms one number |
| writing them to `term-starts` | the supervisor may write that again before the database has arrived |

It costs a member that is far behind a wait while the leader's `node` is silent. The loans stay, for folders of earlier builds and for `up`, whose members have no guard between them.
`test_the_newest_log_outlasts_an_old_member_that_has_just_been_sent_a_database` takes a real cluster through it, and lost the log without the rule.
`EtcdForkedWal.ShowsAForkFromBeforeTheDatabaseThatItWasSent` tests the file.

**What is left.** The run then halts, but [the stores keep its inputs and its saved tick](../essentials.md).

- An etcd of your own has no supervisor of ours, so no fix is possible there.
- Terms that every member had forgotten under an earlier build are gone. They would show only a fork from before that time.
