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

## After the second fixes

Models found these by reading 19c7d0e9 and the fixes that followed it. None has been shown, and no fix has been tried.

- **A forced branch goes back too far** (K156). If it loses or withdraws every checkpoint, it replays from tick 0 with the new model, though `beginning-copy` still has its origin.
  It could keep the origin's checkpoint for good once a build is forced, or be founded again from that copy.
- **Folders** (K157). `amend --stores` looks for the lock in the folders above a store, and so misses it if the store is a link to another disk and is named there.
  A start must remove `final` in each earlier folder of snapshots, and waits for one that hangs. A copy of a run cannot be told from a run that has moved, so it removes the original's `final` too. The snapshot and `latest` stay.
- **Routers** (K157) keep tens of bytes for each guest that has ever joined.
- **The fixes themselves** (K159). A client may post `{"kind":"part","cancels":...}`. It is tried on a model in which a planned input has used that part already, so it is accepted, and the workers then refuse the planned one.
  If the last kept record lies in a lost archive, `drop_unless_of` clears the file. A `node` that polls no gateway reads `ended` in its main loop, and a `stopped` that a late machine writes there stays for a whole launch.
  An owner answers a request once for each asker, so a query whose answer a store loses waits until it times out.
