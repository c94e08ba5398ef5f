# A learner that hung at its start kept itself and another member out

**Found by** a model that tested the operator's tools.

**How it showed.** Two of five members were replaced, and one got the other's old address. It dialled itself, and waited for ever. etcd allows one learner, so neither voted, even once the names were right.

**Cause.** A member that stays outside the quorum is started again, but learners were exempt, since catching up may take any time.

**Fix.** Only a learner that has begun its log is exempt.

**Test.** `test_a_learner_that_hangs_before_it_has_a_log_is_started_again`, which fails without the fix. **Cost.** None.
