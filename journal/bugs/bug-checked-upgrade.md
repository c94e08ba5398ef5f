# A checked upgrade could change ticks that had been published

**How it showed.** etcd stalled, everything was killed, and a build with another model resumed the run. The check said "verified",
and ticks that clients had were published again with other digests. Found by the review of b246a04.

**Cause.** A tick is published before its record is in etcd, and the check compared only the recorded ticks.

**Fix.** The leader accepts a check only if no tick beyond the last record may have been published, going by the ceiling.
Otherwise it asks for the old build to be started and stopped, or for force. Logging each record before it is published would also
do, but would put a write to etcd into every tick.

**Test.** `test_no_build_is_verified_while_published_ticks_may_lack_their_records`. Two older tests in `test_upgrades.py` had
demanded that a crashed run pass the check. They now bring the run to rest first.

**Cost.** A run that has crashed cannot be checked until the old build has replayed it. If the old build cannot get that far, only
force is left.
