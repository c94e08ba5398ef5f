# A second run kept the first from leading

**How it showed.** A second run was started by hand with the first one's etcd, prefix, scenario and `--cluster`. Its
[empty stores confirmed nothing](bug-empty-stores-confirm-any-log.md), so the log was safe. But if it had more processes, its coordinator took the lead and
kept it, and the first run stood still. If the two coordinators had one id, they deposed each other several times a second.
Found by a second reader of [an earlier fix](bug-empty-stores-confirm-any-log.md).

**Cause.** The coordinator that hears most processes leads, whether or not it can confirm the log. And one that found its own id in the head always took that
for an earlier process of its own, and claimed at once.

**Fix.** To hear a store that has witnessed something counts for more than any number of processes. And a coordinator that has led knows that a later term is
not an earlier process's, so it treats that leader like any other.

**Test.** `tests/cluster/test_second_run.py`.

**Cost.** The head's count of processes has 2^20 added while a witness is heard. A second run's coordinator can still lead for about a second, when it
starts with the leader's id or the leader fails. Nothing is rolled back for that.
