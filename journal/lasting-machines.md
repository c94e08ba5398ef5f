# Lasting machines

**Problem.** Three spot machines that were taken back together each said "saved", exited 0, and took the saved tick with them. A
finished run could not be read without its spot machines. There were three causes. Copysets were made of consecutive ids, and machines
that join together get those. Every store was a witness, so the spot machines could be half of them. And a `node` drained its store
last, or not at all if its workers could not leave.

## Where copies go

The loads are computed, for 3 lasting machines and 100 others, in checkpoints for each lasting machine. Only the last option was built.

| option | load | left when all the others vanish | |
| --- | --- | --- | --- |
| spread copysets over the list, and no more | 0.03 | no copy of 91% of the chunks | |
| give the others no store | 1 | 3 copies | no worker loads from its own disk |
| one lasting store in each copyset, whose answer is awaited | 0.33 | 1 copy | one slow or lost lasting machine then stops a checkpoint, or loses it |
| **two lasting stores in each copyset** | 0.67 | 2 copies | |

With two, any quorum includes a lasting store, so the uploader did not change. The census and the custodian already counted copies by machine.
They now take all the machines that are not lasting for one machine, and that one rule gives repair, draining and the upgrade of an old run.

Among the lasting machines, a copyset takes one from each third of the list. Three listed machines that fail together can still be a copyset, as 3 of the 84
triples of nine machines are, but three neighbours cannot.

Each store says for itself whether it is lasting. The log follows one store at a time, each change witnessed before the next, so that majorities overlap.
In an old log every store is lasting. A stopped run of the release before, on 3 + 3 machines, had 3 chunks on the spot machines alone. Twelve seconds after
the new build's start it had none, and it outlived their power cut.

## Leaving

A store is asked to leave at SIGTERM. When a whole cluster is stopped, the first store must not be retired before the others have their signals. The `node` used to wait
2 s for that. Now the leader does, since waiting in each `node` would only move the same spread of signals 2 s later.

When all the workers are leaving, a `node` exits once the run is saved and its store has gone, or the leader says that too few stores stay for that.

## Gone for good

`forget` strikes a store from the witnesses and from every chunk, which an empty machine under the old name did before. If most witnesses are gone, nothing can be logged
until the operator vouches for the log, and `trust-log` wants a majority. So the two words come in one command. As two commands, the first would have had to live in one leader's memory.

## Empty disks, and `verify`

A `node` writes `begun` in its data folder and in the cluster's folder. A coordinator that finds one founds no log. The check is there and not where etcd is founded,
so that it also covers an external etcd, and shows in the status. Any other machine that has the file says so in the question that its roles put to the coordinators each second, and no first generation starts until it takes that back.
Heartbeats would not do, since a machine that runs only etcd sends none. So a coordinator listens for 1.5 s from its start before it begins a run. A machine that comes only after that refuses to join.
The few bytes in `/dev/shm` are not used: they show that etcd has run, not that the run has begun. If every folder is new, nothing can tell.

`verify` on one machine of many always has chunks out of sight, and a daily timer must not fail for that. So it asks the leader, and says `UNKNOWN` unless no copy is missing.

## What it costs

- A lasting machine can no longer be replaced by one of a new name without an edit of the cluster file.
- A cluster that grew by joining sends two thirds of its checkpoints' bytes to the listed machines. That was not measured at scale.

## A test that the new bytes tipped over

`FreeLinks.KeepTheTicksOnTimeThoughACheckpointIsOverdue` began to fail, with a gap of 401 ms, though its four stores have the same copysets as before. With its cap raised by 0 to 900 bytes a second,
the release before fails 4 times of 10, and this one 5. Each failure has one more move than each pass, and with balancing off none of 10 fails. The likely cause is that the links are capped from
220 to 5 MB/s in mid-run, and the next move is still sized for the old speed.
