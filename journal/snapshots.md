# One snapshot serves for backups, branches, history and salvage

**The problem.** Once a run on several machines had ended, nothing could be exported until all of them were started again. There was no backup.
A run could not be made longer. "What if we had cut a firebreak an hour ago" meant computing from tick 0 in one process. A large export paused the run,
and [could leave it paused](bugs/bug-export-leaves-the-run-paused.md).

**The choice.** A snapshot is a checkpoint with its inputs and its scenario, and it starts a *new* run. So it needs no fencing, and the old machines may return.
Of the options below only the chosen ones were built, so the others have reasons and no numbers.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do the bytes come from? | The stores, through a gateway | The workers: that is the pause that exports had. The stores directly: every analyst would need the members' key |
| How does a checkpoint outlast its copying? | The gateway names it in its heartbeats, for a minute after the last read | An entry in the log: a reader that dies would need a lease as well, and the read token could write to etcd. Losing a pin only makes the copy begin again |
| How does a branch get its state? | The leader uploads the chunks, and logs them as the saved tick | Workers read the snapshot: every machine would need all of it, and loading would have a second path. The price is that three copies pass through one link, which we estimate at six minutes for 16 GB at 1 Gbit/s |
| Inputs for later ticks? | They wait beside the schedule, and enter it three ticks before their seal | All in the schedule at once: it is in the order of ticks, so a live input would wait behind the last of them |
| More ticks? | A file `ticks` in the copy overrules the text, outside the fingerprint | A fingerprint without `ticks`: every stored folder names the old one |
| Which old checkpoints go first? | The one whose loss leaves the shortest gap | The oldest: early ticks would then replay from tick 0 |
| May a requeued job start from a periodic snapshot? | No, only from a final one. Otherwise it waits for its nodes that are not down | Doing so would drop the inputs that were acknowledged since, in silence |

## Figures

One run of `bench/snapshot.py scenarios/storm-120m.toml --workers 6 --threads 4 --then-workers 5`, paced, on an otherwise idle machine of 32 cores:

| tick | size | speed | the command's memory | worst gap during it | worst gap in the 10 s before |
| --- | --- | --- | --- | --- | --- |
| 213 | 408 MB | 200 MB/s | 103 MiB | 183 ms | 2,017 ms |
| 764, with 122 million cells | 1,077 MB | 202 MB/s | 116 MiB | 115 ms | 112 ms |

The idle disk wrote 543 MB/s, so **the target of half its speed is missed**. The run's three stores were writing to that disk too; we have not found out whether that or the gateway is the limit.
Nor do we know the cause of the early gaps, the larger of which came before any snapshot. On 5 workers the branch gave its first tick after 9.9 s, and 30 ticks had the golden totals.

**The limit was the command's HTTP client**, which read 512 bytes at a time. With 64 KiB, a snapshot of 270 MB beside a light run took 0.53 to 0.66 s, where it had taken 1.08 to 1.14.
Three more runs of the same fire each took four snapshots, alternately through the page cache and past it:

| tick | written | MB/s | memory, MiB | worst gap, ms |
| --- | --- | --- | --- | --- |
| 206 | through the cache | 235, 343, 379 | 84 to 89 | 107 |
| 306 | past it | 343, 333, 404 | 91 to 99 | 108 |
| 706, at the peak | through the cache | **276, 292, 306** | 97 to 112 | 113 |
| 806 or 756 | past it | 205, 228, and one that was unfinished after about 50 s | 92 to 98 | 112 |

The idle disk then wrote 1,660 and 558 MB/s, so half of it was reached against the second figure only. The stores were writing over 300 MB/s to it meanwhile. Writing past the cache was dropped.
We do not know why the last snapshot crawled. The saving had fallen behind too, so we suspect the disk.

**The gap of 2 s did not come again**: no gap was over 150 ms. We had guessed that it was the kernel writing out a fresh build, and so holding up etcd's syncs. But runs that began with 1 GB and 6 GB of unwritten pages showed nothing.

## What went wrong

- The first version scheduled the planned inputs of the next three ticks, and then the live ones of the next tick, in one entry. The log was then out of order.
  The simulator's `--branches` found that at its sixth seed; no test on real processes had.
- A stopped run still takes inputs while its nodes linger, so a "final" snapshot can lack one. Each node now compares its store with the snapshot after its roles
  have exited, and removes the link if the store has more.
- We took it that one store that was not restored gives the saved tick. With four stores it has only three quarters of the chunks. The fault test showed that.
  `snapshot` now names the tick, and `--tick` computes it again from a stale folder's checkpoint, or from tick 0.

## Trying to break salvage

Before any of this, we wiped all of etcd's disks under a stream of inputs: on 3 and 8 machines with one replica, and on 4 and 5 with two. In three of those four runs a machine had died earlier.
We then gave `snapshot --stores` about 240 random mixtures of new, stale and missing folders. It exited 0 for 92 of them, and each of those had every acknowledged input and the saved tick.
Folders that are *all* old copies of one moment cannot be told from a run that ended then.

## A second reader's trials

A model that wrote none of this compared a wildfire with smoke against `reference`: branches of branches, inputs at and around the snapshot's tick, two replicas, crashes before the first save,
30 damaged or missing files, six killed snapshots, and more ticks. No published tick differed. It found four faults at the edges, which are mended:

- A branch that was forced from another model's snapshot exported a past that never was, since it has no records to check a replay by.
- A branch that had not yet stored its beginning gave a "complete" snapshot from its folders, with no tick and no input.
- A live wind was weighed only against the hours before the run's end, but blew on into drier ones when `ticks` was raised. The limit no longer depends on `ticks`.
  Checking the winds when `ticks` is raised was not chosen: `init` cannot read them, and such a run could never go on.
- `init` with more ticks ignored a changed `--inputs` or `--from`.
