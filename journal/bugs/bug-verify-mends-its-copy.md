# `verify --dir` mended its copy of etcd, and called the run sound

**How it showed.** A member's database was zeroed, cut or deleted, or its write-ahead log was cut or deleted. `verify --dir` named nothing and said `sound`, even with two logs of three gone.

Found by a tester of the operator's tools.

**Cause.** It runs etcd on a copy of a stopped run, under ordinary supervisors. They replace a member that cannot start, Raft refills a short log, and etcd makes a new database. `verify` then read the mended copy.

**Fix.** Each member is judged by what it was before it was mended. Its database must be there, and its log is compared with the last entry that any member knows to be committed. A supervisor reports
a member whose data etcd has twice blamed, before it replaces that.

Any stop can leave one member behind, so that alone is named as `behind` and fails nothing. It is damage if the log's file has also been cut within a record, and two members that are behind leave only one copy.
A log that was cut between two records [shows by its database](bug-log-cut-between-records.md).

**Tests.** `test_a_member_is_judged_as_it_lies_and_not_as_etcd_would_mend_it` and `test_one_member_may_be_behind_but_not_two`, in `tests/cluster/test_verify_verdicts.py`.

**Cost.** None.
