# An archive that no entry listed stayed for good

**Found by** a model that [traced a failed trial](bug-trial-awaited-an-unlisted-archive.md).

**How it showed.** Each takeover during an archive's upload left its file on up to three disks.

**Cause.** No unlisted archive was ever deleted, since etcd might have lost the entry that listed it.

**Fix.** Once the stores have witnessed an entry that lists a later archive, no log that lists the first can lead the run again. The stores already report their unassigned archives, and the leader now calls such a one surplus.

**Test.** The transcript `620-unlisted-archive-is-removed.txt`, which also shows that the file stays until then.

**Cost.** None.
