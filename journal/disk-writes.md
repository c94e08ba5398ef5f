# A store's writes must not hold up etcd's fsync

On one machine, three stores and etcd share a disk. The leader seals ticks through etcd, so an fsync that waits behind a
checkpoint eats into the half second by which the horizon leads.

The experiment: three stores each write 4 MiB files at 250 MB/s (write, fsync, rename, fsync of the folder), and delete the
oldest 60 whenever they hold 120. Beside them, 1 KiB is appended and synced every 10 ms, as etcd does. The disk is virtual,
with ext4 and `discard`. One run of 6 s each, on a machine that was busy with builds. All kept up with the 750 MB/s.

| | etcd-like fsync p50 / p99 / max, ms | a chunk, p50, ms |
| --- | --- | --- |
| buffered, 3 threads a store | 0.9 / 18.7 / 27.5 | 14.4 |
| `O_DIRECT`, 4 MiB at a time | 1.1 / 22.8 / 46.2 | 4.1 |
| `O_DIRECT`, 1 MiB at a time | 1.1 / 19.2 / 26.9 | 3.9 |
| the same, with `fallocate` first | 1.2 / 23.8 / 80.3 | 4.8 |
| the same, one deletion after each write | 1.2 / 7.5 / 16.9 | 5.0 |
| the same, old files overwritten and never deleted | 1.1 / 4.1 / 16.7 | 4.1 |
| the same, 1 thread a store, so one deletion at a time | 1.1 / 7.4 / 9.5 | 4.1 |

I expected the writes to be the trouble. `O_DIRECT` makes a chunk durable three times sooner, but does nothing for etcd.
It is the deletions: each discards its blocks and takes 3 to 7 ms, and nine at once make the tail.

So a store writes with `O_DIRECT`, 1 MiB at a time ([4 on a fast disk](checkpoint-cost.md)), on three threads, and deletes only one file at a time. Recycling files
had the best p99, by 3 ms that nobody needs. It would keep a dead checkpoint's space on a disk that may be filling, and a crash
could bring back an old name on new contents. Where the file system refuses `O_DIRECT`, writes are buffered.
