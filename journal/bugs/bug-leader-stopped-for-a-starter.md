# Raft's leader was stopped because another member had only just started

**How it showed.** One member of three had just restarted when another was lost. The run halted for 11.5 s, where 6 s would have done. Found by a tester of the fixes to etcd's members.

**Cause.** A member that has just started follows Raft, but may answer no client for 5.6 s, until etcd repeats its announcement. The leader's supervisor took that for
[a link that loses large packets](bug-bad-member-leads-etcd.md), and stopped the leader, and with it the quorum.

**Fix.** A supervisor under `node` already hears each second which members have not served yet. If there is one, it lets its leader go on for one more check, which is twice as long.
It does so at most once a minute, since a bad link of the leader's could be what keeps that member from serving. Under `up` the supervisors do not listen to each other, and nothing has changed.

**Test.** `test_a_leader_is_not_stopped_for_a_member_that_has_just_started`, in `tests/faults/test_fault_etcd.py`. It fails without the fix.

**Cost.** A leader that really loses its packets while another member is starting is stopped about 6 s later.
