# etcd lost its last write when the only member that still had it could not start

**How it showed.** One member lagged, and a second came back with a disk that was older by just the last write. The third hung, or exited
twice, while etcd started again. The first two went on without it, and an acknowledged write was gone.
Found by a second reader of [an earlier fix](bug-useless-member-keeps-others-out.md).

**Cause.** A member learns that an entry is committed only with the next one. One that failed its turn was left out as soon as the others had
all that it knew to be committed.

**Fix.** To wait for that member would be safe, but then one bad disk would keep a run from resuming whenever it held the longest log, as a
leader's does. Its log is sound and its supervisor answers, so the entries are handed over instead. A member that has failed its turn tells the others
its entries after the last committed one. One that has that entry adds them to its own log while its etcd is stopped, as Raft's leader would
have (`append_to_wal`). To exchange a log for a greater one loses nothing that is committed. Every quorum now includes the longest of all logs, with
no exception for one that is left out. If nobody can take the entries over, that member is not left out, and the others wait for it.

At first the entries had one second to arrive, and an answer that was cut short then was padded with zeros, the unused part of the reader's buffer.
On a slow link those could complete the last entry, which was then written to a sound log under a right checksum. Otherwise the member
saw itself left out while the others waited for it, for ever. Now only bytes that have arrived count, and an answer is awaited while it keeps
arriving (`Beacon` tests both).

**Tests.** `test_the_others_go_on_with_the_last_write_of_a_member_that_cannot_start`, in which the member exits. With one that hangs the same test takes 53 s, so
it was run once before the fix and once after. `EtcdStanding` and `EtcdWal.AddedEntriesReplaceOnlyThoseThatDiffer` cover the rules.

**Cost.** The supervisors tell each other more, and we write to etcd's log in a second place. The entries must arrive within 20 s, and be under
64 MiB. A member that is being killed again and again no longer makes the others wait.
What a supervisor says now begins with the name of its format, so those of this build and of earlier ones count each other as silent.
