# The background check and `verify` read the page cache, and missed rot on the disk

With one bit flipped beneath the file system, `verify` said "sound" and the store never repaired the file. Chunks were written past the
page cache but read through it, and a check every 30 s kept each file in memory. All three copies could rot unnoticed until a reboot.
Found by the review of b246a04.

Stores and `verify` now read with `O_DIRECT` (`read_from_disk`). Where a file system refuses that, they drop the file's pages first.
`Disk.EveryReadGoesToTheDisk` counts the blocks of a second read.

The background check now really uses the disk: at most four files a second, and each file at most once in 30 s. A second rollback to the
same tick reads from the disk again. Neither cost was measured.
