# The files of etcd were neither synced when copied nor checked on the disk

**How it showed.** After a power cut the files in `set-aside-1` were empty. And a running member's files could rot unnoticed until the
next reboot, by when the others' might have too. Found by the review of b246a04.

**Cause.** The copy was renamed without a sync. The scrubber asked etcd, which answers from memory and never reads its log again.

**Fix.** The copy is synced first, and what a learner had fetched no longer pushes out an older copy. The scrubber drops the log's pages
from the cache and reads it again. etcd has the database mapped, so its pages are compared with a direct read. A member that is about
to go says so and then asks the others, so two never go at once.

**Tests.** `EtcdOnItsOwnDisk`, which needs root, and `test_a_running_member_whose_log_rots_is_rebuilt`.

**Cost.** Each supervisor reads up to about 2 MiB a second from its disk. On a file system without direct reads, the database is checked
only through etcd.
