# Damaged members of etcd could go unnamed

A new leader checked each member of etcd once, and an election in etcd could lose that request. Damage that the leader does not otherwise
read then stays out of the status. No answer changes, since a coordinator believes only what a majority of the members gives.

We found this by reading, while making `tests/cluster/test_etcd_rot.py` steady. That test now passes the lead on
until some leader names the members, [which is weaker](../replaced-tests.md).

The simulator reproduces it in `EtcdCheck.ADamagedMemberIsNamedThoughAnElectionLosesTheCheck`. The member was named 0.7 s after the takeover, but with an election not within 30 s.

**The fix.** A check that gets no answer is made again once that member has answered anything else, so a dead member is not polled.
It is made three times at most, since a copy that is too large for a slow link would otherwise keep that link full.
