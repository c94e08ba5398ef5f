# Processes adopted, and emptied, the data of other runs

| how it showed | cause | fix |
| --- | --- | --- |
| A second run on one etcd took over the first's log and inputs. | The head named only the scenario. | It names the run, and a coordinator of another name exits before it claims. |
| A store on a folder whose `owner` was damaged or missing deleted another run's saved tick. | The file was written anew for whoever came. | It is kept twice, so one rotten sector still costs nothing. A folder that holds data and has no sound copy is refused. |
| A `cluster/` folder was used again, and one machine that had not been wiped halted the new run. | Both runs had one name. | The first claim draws an id, which is in the head and in every witness. A store with another is left out, is told nothing, and is named in the status. |
| A copy of a run, whose `stores/` was a link, deleted the original's saved tick. | The copy has the name and the id too. | `up` notes its folder's path with each store and member. It refuses them if that path still leads to them from another folder. A move needs no option. |

Found by the review of b246a04.

An etcd that has lost everything draws a new id, and the run's own stores then look like strangers. So strangers that are as many as the
stores in the log, or [any before the run has begun](bug-new-run-beside-a-witness.md), halt the run for as long as they are heard.

etcd's members did not know the id at first, so a member's disk from an earlier, longer run of the same `cluster/` won the comparison of logs,
and the new run's log was lost. Now each supervisor notes the id with its member's data, as soon as there is a head, and tells the others. Where two
ids meet, a member that no majority agrees with stays out and keeps its data, and its log counts as empty. One that has already started,
because its machine remembered the disk, stops, and the others wait for that. So a supervisor that knows its disk now asks the others once before
its first start, which costs a second for each that is silent. [A token that the founders draw](bug-earlier-member-joins.md) needs no supervisor to be reachable.

The refusal of a folder without an owner then broke another promise: if it was etcd's, the whole `node` exited, and after a power cut the other
two waited for it for ever. Now the `node` runs. Its supervisor starts nothing on that folder and changes nothing in it, but tells the others how far
the log goes, and they go on without it (`tests/cluster/test_lost_owner.py`). Both owner files are also synced at each start, since a power cut once
took both copies that had just been restored by hand. That has no test. [A later fix](bug-both-owner-files-lost.md) lets such a folder be used again.

A second run of the very same name was [mended later](bug-empty-stores-confirm-any-log.md).

**Tests.** `tests/cluster/test_identity.py`, `tests/cluster/test_earlier_run.py`, `StoreTest` and `EtcdStanding`.

**Cost.** The head and the witness have new fields, and data folders have new files. A folder with both of its owner files lost keeps
its process from starting until one is put back or the folder is emptied. An unwiped store that is heard before a new run has begun keeps
it from beginning, and the status names that store.
