# The tests' files are in memory

## The problem

A sync of 5.14 s on the host [failed a run of CI](ci-tally.md). Only the fault trials were [on a tmpfs](ci-lanes.md#the-choice).
About 2,100 other tests on real processes shared the one disk, with the unit tests, the browsers' profiles, and the images of the trials' power cuts.
Each of those clusters has three members of etcd, which hold an election after a stall far shorter than that.

We cannot tell whether the tests or the host's other tenants caused that stall. What the tests write is very uneven:

| test | writes |
| --- | --- |
| 65 cluster tests, in 693 s of their own time | 1.6 GiB |
| the one of those that runs `valleys-8m` on 24 workers | 0.7 GiB |
| `test_valleys_120m`, by its cells, and not measured | up to 3 GB for each checkpoint, in three clusters at once |

## The options

| option | verdict |
| --- | --- |
| longer timeouts | No stall has a bound, and the tests would be looser. |
| a library that skips syncs | Direct writes still wait for the disk, and some tests preload their own. |
| one tmpfs for all | The simplest. But it takes direct I/O at any alignment, has no page cache to go round, and uses no inode's number again. The stores, the checks of etcd's files and the import's cache meet all of those on a real disk. |
| one ext4 in memory | One thread serves a loop device, so a large checkpoint would still hold up everybody's syncs. |
| **an ext4 in memory for each running job** | Chosen. A disk is made when none is free, and is used again, so a run makes a few dozen. |

The images are sparse files on the queue's own tmpfs, so the size of `/dev/shm` does not matter. Such a disk wrote 1.1 to 1.3 GB/s and synced in 0.07 ms.
It gave back all but 1 MB of a deleted file of 2 GB. Each job's `TMPDIR` is in its folder. The fault trials keep their plain tmpfs.

All 2,018 cluster tests, with the sanitized ones, passed in their first run there. The fullest of a few looks found 7.4 GB in use.

## What it costs

Syncs are quicker than on any real disk, so the cluster tests no longer meet a slow one by chance. The tests that slow or fail syncs on purpose are unchanged.
The wildfire's imports are still cached on the host's disk, unless a test has its own cache. That can only delay a run's start.
