# A member of etcd with a sound disk gave up its vote

**How it showed.** A member was killed twice before it had served, or was restarted while its link to Raft's leader was down. Its
supervisor removed it and set its data aside, and its replacement could not catch up for the same reason. The status showed nothing.
The loss of one other disk then ended the run. Found by the review of b246a04.

**Cause.** Two failed starts of any kind passed for bad data, and the vote went before a new one was in sight.

**Fix.** `follow_the_quorum` in `etcd_job.cpp` is the one place that gives up a vote. It needs all of these:

- Proof. The member has no data, its log or its database is found damaged, the cluster no longer lists its identity, or etcd has twice
  exited and blamed its data. `etcd_exit.cpp` reads that from etcd's output: a panic or a fatal error that names no trouble of the machine.
- A way back. Raft's leader answers from here, no other member is a learner, and the disk has room for a new copy.
- No loss. The leader's log has the last entry that the member knew to be committed. Each supervisor tells where its terms
  began, with a checksum of each one's first command, so this holds however far a forked log has grown.

The status, a metric and an alert name a member that has not served the leader for 5 s.

**Tests.** `test_a_member_that_cannot_start_keeps_its_vote_and_is_named`, `EtcdExit`, and
`EtcdStanding.ALeaderHasLostAnEntryHoweverFarItsLogHasGrownSince`.

**Cost.** Damage that makes etcd hang without a word is no longer repaired by itself: the member is named, and the operator empties its
folder. `Status` has a new field, and the supervisors tell each other more.

**Found later.** Three real failures of etcd to listen passed for bad data: an address that cannot be bound, a folder in the place of its
socket, and a missing key. They are now among the machine's troubles (`EtcdExit`). The list is still a heuristic.

**A search for the hang.** We flipped one bit near the head of a page of a single member's database, 580 times. etcd exited 332 times, and served 246 times. Twice, for the top byte of a page's count of
overflow pages, it grew beyond 1 GB without serving, and we killed it. None merely stood still, so a rule against hangs would have had no real case to be tested on.

**The one hang that we know is now found before the start** (K10). Both cases of that search had a page that claimed to reach far beyond the database's end, and etcd notes each such page as it opens the file.
The supervisor now walks the database's trees before every start, and such a page is proof of damage, as a false applied index is. It reads 4 KiB of each page in use, which etcd is about to read anyway.
`test_a_member_whose_database_would_hang_it_is_rebuilt` shows it. A hang for any other cause still looks like a cut link, and stays listed.
