# A log that was founded again went on without an input, in silence

**How it showed.** One machine was away, the other two lost etcd's disks, and their stores were old. Found by a model that tested [an earlier fix](bug-empty-stores-confirm-any-log.md).

**Cause.** Once every store had answered, the leader trusted any log that none contradicted. That assumes a minority of bad disks, and after `--refound-etcd` the assumption is known to have failed.

**Fix.** Refounding raises Raft's term by an era, and each answer of etcd's has the term. The head says in which era a leader last trusted the log. While the two differ, only stores that have
kept running confirm it. Otherwise the run halts, gives the log's saved tick and inputs, and waits for `trust-log`. The input does not come back, but its loss is a decision.
The era is in the head and not in an entry, so a run that was never founded again is stored as before.

**Test.** `test_old_stores_do_not_confirm_a_log_that_was_founded_again`. The other tests of refounding now give the word, and one shows that it is needed only once.

**Cost.** One more command after most refoundings. A run that an older build founded again asks once.
