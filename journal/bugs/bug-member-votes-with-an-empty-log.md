# Members of etcd whose log files were gone voted with empty logs

**How it showed.** Two members of five had lost the files in `member/wal`, but not the folder. With a third that was behind, they elected its short log, and the run halted with
"etcd has lost or changed entry 99". Found by a tester of the operator's tools.

**Cause.** A member had a sound log if the folder was there and nothing in it was damaged. etcd then took its old identity, and voted.

**Fix.** A log without entries is not sound. Such a member waits for the others' quorum, and rejoins as a learner.

**Test.** `test_a_member_whose_log_files_are_gone_does_not_vote`. **Cost.** None.

**What the fix broke.** Two founders that had died between making their logs and writing the first entry then waited for a quorum that could never form. While
no member has ever served, such a log is now set aside, and its member founds the cluster again (`test_founders_that_died_before_their_first_entry_found_again`).
Found by a tester of this fix.
