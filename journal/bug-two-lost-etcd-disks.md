# Two lost disks of etcd ended a run whose stores were whole

**How it showed.** Two members of three came back empty. The third and every store were sound, and the run never resumed.
Found by the review of b246a04 and by the outside audit, which both tried a limit that the documents admitted.

**Cause.** Members rejoin only through a quorum, and `etcd --force-new-cluster` drops the entries that the survivor does not know to be
committed, although they may have been acknowledged.

**Fix.** `--refound-etcd`, for `up` and `node`. Once every supervisor has answered and only a minority has a log, the longest is copied
aside. Its supervisor appends one record, which commits every entry and raises the term by 2^20, and starts it with `--force-new-cluster`.
The others rejoin as learners.

A new leader writes nothing until the stores have confirmed its log, so a survivor that was behind halts the run, as etcd going back does.
A lost disk that returns has an identity that was removed, and by the term it is behind in every comparison. So two of them never both start.

**Tests.** `test_etcd_refounding.py`.

**Cost.** This is the one place where we write etcd's log. With the option, a member always waits for a quorum or for all the others.

**What is left.** If the survivor was behind, what it lacks is on no disk. If most of the stores are lost too, nothing can confirm it.

**Two holes that were found later.** Empty stores confirm any log. One machine of three was down while an input was acknowledged, the other
two were lost whole, and after `--refound-etcd` the run went on without the input and said nothing. Each supervisor now tells whether its
machine's store has a witness, and nobody founds etcd again while most of the run's stores are known to have none, unless
`--trust-etcd-disk` is given too. `up` has no such option. Stores on machines without etcd are [seen by the leader](bugs/bug-empty-stores-confirm-any-log.md).

And a survivor that had been put back without its `stamp` passed for blank, so the two empty members founded a rival cluster beside it.
A member whose log has seen an election is no longer blank, and with the option one that is blank founds nothing again.
`test_etcd_refounding.py` has a test for each, and both failed before.
