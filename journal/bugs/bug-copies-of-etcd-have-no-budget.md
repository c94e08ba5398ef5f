# The copies of etcd's folder had no budget

**Found by** a model that [read the supervision of etcd](bug-lesser-finds-at-3dd28d8b.md#etcd).

**How it showed.** Each reboot left a copy of the member's folder, up to three. Each took 62 MiB or more, and up to 600 in a long run. The manual's sizes left them out.

**Cause.** They were counted and never weighed, and a log's last file was copied with all the zeros that etcd allocates in advance.

**Fix.** A copy's zeros take no blocks. Older copies are kept only while all of them fit in 256 MiB. The newest always stays, as does any with entries that the others lack. The manual gives a member's size.

**Tests.** `EtcdCopies.TakeNoRoomForWhatEtcdHasOnlyAllocated` and `EtcdCopies.OfALargeFolderAreSurplusButForTheNewest`.

**Cost.** A long run keeps one spare copy, and not three.
