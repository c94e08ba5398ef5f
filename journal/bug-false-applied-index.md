# A member of etcd with one flipped bit applied nothing, and passed its database on

**How it showed.** A bit flipped in the `consistent_index` of one member's database. The member voted and could lead, but served nobody and was
never repaired. Once it led, it sent that database to a sound member that had been away, and the run halted with every machine up. Nothing
was lost. Found by a tester of the core, who aimed the bit.

**Cause.** That index says which entries the database has applied, and etcd skips all up to it. The scrubber judges only a member that serves,
and etcd never exited, so nothing proved the data bad.

**Fix.** Before each start the supervisor reads the index from the database (`etcd_database.cpp`). An applied entry was committed, so some log
must have it. The end of the member's own log, which counts the snapshots that it has been sent, is not proof enough: some releases of etcd
apply a batch while they are still writing it. So either of these is needed, and neither depends on timing:

- The index is more than 65,536 beyond the member's own log, which is more than a batch can hold. The member counts as one whose log is
  damaged. It is not started, and rejoins when the others have a quorum.
- The index is beyond both the member's log and that of Raft's leader, who has every committed entry. The member rejoins.

A database that cannot be parsed proves nothing, and is left to etcd.

**Tests.** `test_a_member_whose_database_claims_entries_that_nobody_has_is_rebuilt` and
`test_a_member_whose_database_is_far_beyond_its_log_is_not_started_to_make_a_quorum`.

**Cost.** A few pages are read before each start, and tickgrid knows one more private format of etcd's. If the index is less far ahead and the
others have no leader, as after a power cut, the member starts. It is replaced only when it is started again for not serving, which took
86 s in a trial. Until then it could still pass its database on.
