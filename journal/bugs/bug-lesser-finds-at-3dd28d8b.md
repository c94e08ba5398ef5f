# Lesser finds at 3dd28d8b (open)

**Found by** the models that tested that release, mostly by reading. None has been reproduced by a test, and no fix has been tried.

## Locks on shared folders

`Draft` in `snapshot_writer.cpp` locks a directory, which Linux's NFS client does only within one machine. It should lock a file, as `FolderLock` does.
`FolderLock` takes `flock` and record locks to be apart. On NFS they are the same, so a dead owner's children get 2 s and not 20.
A share with no locks gives `ENOLCK` or `ENOSYS`, which a trial at the start would find.

## Schedulers

`OnDelete` keeps all pods on one build only if the image is named by its digest. With no disruption budget and no readiness probe, drains of Kubernetes's nodes do not wait for etcd.
`sinfo` leaves out hidden partitions unless it is given `--all`.

## etcd

etcd ignores a snapshot's record that is beyond its last commit index, while `note` in `wal.cpp` takes it for the log's end. We found no loss from that without further faults.
Until 3.5.35, etcd does not sync the folder after it saves a database from its leader, so a power cut could leave a member that cannot start, and then rejoins.
The copies of its folder take 62 MiB or more each, and the manual's sizes leave them out.

## Amending

`tickgrid.forecast(run)` raises `RuntimeError` during an amendment. The replay that weighs an added observation runs in `up` itself. Nothing is amended if it crashes.

## Others

In 5 of about 105 drains, a store was killed by SIGUSR1, which `Supervisor::drain_store` repeats, probably into a store that is exiting. The drains succeeded.
At 12 Mbit/s, the status once said that two sound stores did not fetch. A body's size is checked before its token.
