# Archiving a large input log stalls the ticks, or never ends

With 15 MiB of inputs, each archive stalled the ticks for over a second, on loopback. The base holds every input, and all its parts were
written ahead of the next entry, so nothing was sealed meanwhile. Besides, an archive that took over 10 s to upload was begun again, larger.
Found by the review of b246a04.

The parts of the next base are now written one at a time, between the entries. The entry that lists the archive carries the last part and
moves the base, as before. An upload is begun again only if no store has received more of it for 10 s.

`LargeLog.ArchivingItDelaysNoTickAndRepeatsNoPart` and `LargeLog.AnArchiveIsNotBegunAgainWhileItMakesProgress` show the two bugs.

While a base is being written, each entry waits for one part of 128 KiB. The archive is listed, and so repaired by the stores, only once
the base is written. Until then its entries are still in etcd.
