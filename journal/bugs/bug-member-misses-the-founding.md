# A member that missed etcd's founding left no margin

**How it showed.** `test_an_empty_disk_founds_nothing_beside_members_that_crashed_before_their_first_stamp` failed now and then: after a power cut with one lost disk, the run did not resume.
A model that tried suspicions from the code then showed it at will, by dropping one machine's outgoing connections at the first start.

**Cause.** Two members found etcd once they have heard that the third is blank, though it need not have heard them. It then joins as a learner. The run confirmed saves meanwhile, with its log on two disks.

**Fix.** No run begins until every member that a `node` runs has served a write, which a learner does not. The flaky test was right, and is unchanged.
A further round between the supervisors would not do, since the last message of any round can be lost.

**Test.** `test_no_run_begins_while_a_member_has_missed_the_founding_of_etcd`.

**Cost.** A member that fails between the founding and the first tick holds up the start, as one that failed before the founding always did. The status names it.
