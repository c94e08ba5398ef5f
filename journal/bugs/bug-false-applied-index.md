# A member of etcd with one flipped bit applied nothing, and passed its database on

**How it showed.** A bit flipped in the `consistent_index` of one member's database. The member voted and could lead, but served nobody and was
never repaired. Once it led, it sent that database to a sound member that had been away, and the run halted with every machine up. Nothing
was lost. Found by a tester of the core, who aimed the bit.

**Cause.** That index says which entries the database has applied, and etcd skips all up to it. The scrubber judges only a member that serves,
and etcd never exited, so nothing proved the data bad.

**Fix.** Before each start the supervisor reads the index from the database. If it is beyond the member's own log, which counts the snapshots that it
has been sent, the member counts as one whose log is damaged. It is not started, and rejoins when the others have a quorum. That takes etcd 3.4.21,
which syncs entries before it applies them. A database that cannot be parsed proves nothing, and is left to etcd.

**Failed attempt.** To allow for older releases, the first fix left a margin of 65,536 entries, within which only Raft's leader could refute the claim.
A second tester started such a member while there was no leader. With 16 to 1,024 entries too many it skipped writes, served, and passed its database on.
Two members of three then agreed on an old head, and the status named the sound one as damaged.

**Tests.** `test_a_member_whose_database_claims_entries_that_nobody_has_is_rebuilt`,
`test_a_member_whose_database_is_beyond_its_log_is_not_started_to_make_a_quorum`, and `tests/cluster/test_false_applied_index.py`.

**Cost.** A few pages are read before each start, and tickgrid knows one more private format of etcd's. While one of the other two machines is down,
a member that is refused leaves the run without a quorum. A log that has lost synced entries from its end is refused in the same way.

**What is left.** A false index that is still within the log, by the few entries that were not yet applied, is left to the scrubber.
