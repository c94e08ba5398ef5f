# Members of etcd whose log files were gone voted with empty logs

**How it showed.** Two members of five had lost the files in `member/wal`, but not the folder. With a third that was behind, they elected its short log, and the run halted with
"etcd has lost or changed entry 99". Found by a tester of the operator's tools.

**Cause.** A member had a sound log if the folder was there and nothing in it was damaged. etcd then took its old identity, and voted.

**Fix.** A log without entries is not sound. Such a member waits for the others' quorum, and rejoins as a learner.

**Test.** `test_a_member_whose_log_files_are_gone_does_not_vote`. **Cost.** None.
