# Zeros in the middle of an etcd log passed for its end

**How it showed.** One sector of a member's write-ahead log turned to zeros. That member and a lagging one made a quorum, and the only
complete member was rebuilt from them. An acknowledged input and the saved tick were lost. Found by the review of b246a04.

**Cause.** The reader stopped at the first zeros, as etcd does, and the stamp vouched for the disk.

**Fix.** The reader checks every file, and looks beyond the end. A power cut can leave any sectors of the last write, on every member at
once, so that alone is no damage. But etcd syncs each write before the next, so records of two writes beyond the end are. Besides, the
supervisor follows the log as it grows, and remembers its end with the stamp. A log that is shorter, or has any data beyond its end,
is treated as an old disk.

**Tests.** `EtcdWal.AZeroedSectorBeforeALaterWriteIsDamage` and `test_a_member_with_zeros_in_its_log_does_not_vote`.

**Cost.** Each start reads the whole log. The record in shared memory is longer, and one of the older form is ignored, as after a reboot.

**A case that counts as damage on purpose.** A power cut can keep a record's sector and lose the one before, which has only its length word. That looks the same as
zeros in the length word of a synced record, which etcd would forget. So the member is rebuilt from the others.
