# `verify` took a log that was cut between two records for one that is behind

**Found by** a developer, in [the fix before](bug-verify-mends-its-copy.md).

**How it showed.** The member was named as `behind`, which fails nothing.

**Cause.** etcd cuts its file in just that way when it mends a torn write.

**Fix.** Such a log is damaged if its own database has applied a later entry. If the database has not, the folder is exactly that of a sound member which is behind, and nothing could tell.

**Test.** `test_a_log_that_is_cut_between_two_records_is_damaged`.
