# A damaged member of etcd gave up its data three times

**Found by** CI, on a crowded host.

**How it showed.** `test_a_member_rots_while_the_leader_is_killed` failed once. Its logs show that the member took about 90 s to rejoin.

**Cause.** By those logs, the supervisor twice stopped the member and then started it on its damaged data again, once because the others' leader had not answered in time. Each round took half a minute.

**Fix.** While the others have a quorum, it asks up to five times before it turns back.

**Test.** None shows it without a crowded host, so the fix is unproved. **Cost.** A member that really cannot rejoin is away for 4 s longer.
