# What an amended run inherits

## The problem

Amending gave the right ticks, but testers found some twenty ways in which the new run forgot what the old one's clients had been told.
Nearly all needed no fault. The new run was made from a checkpoint and a list of inputs. Whatever else it got depended on the way:
`up` asked a gateway for the old run's "last words", `amend --dir` asked etcd, and `amend --stores` asked nobody.

## One source, one structure

The stores witness all that is confirmed, so they now keep all of it, and every way reads the run from them or from a snapshot. The last words are gone.

| a client was told | the stores have | the new run gets |
| --- | --- | --- |
| an input's tick and key | a chain, as before | planned inputs |
| that a key is refused | a chain | `Founding::refused_inputs` |
| a tick's record | the archives, and a chain of the saved ticks after them | archives, in `Past` |
| any tick, recorded or not | the seal limit | `Superseded::last_tick` |
| that it is paused | a flag | `Beginning::is_paused` |
| which checkpoints are kept | the history, as before | checkpoints, in `Past` |
| the order within a tick | the order of the chain | that, and `Superseded::vacancies` |
| that an input is pending | a key that is not a planned one | `Origin::last_input_tick` |

An `Excerpt` carries it, `AmendedRun` is the only maker of an amended one, and `beginning_of_branch` the only reader.

| option for the log's part | |
| --- | --- |
| read etcd from the same folders | not built. It needs a copy of etcd to run, and fails when etcd is lost or is the operator's own |
| archive the log at a stop | not built. It does nothing after a crash, and makes every stop wait |
| **more essentials** | 32 bytes in each witness, one piece for each refusal, and one for each save on at most seven stores |

The seal limit is in the witness itself, since a piece would cost a round trip and a sync each time that it moves.

## Records and checkpoints

The founder copies them to the stores with the origin's checkpoint. From then on they are ordinary archives and kept checkpoints, which are repaired, verified, served and inherited again.
Reading them from `beginning-copy` was not built: neither a gateway's clients nor `--stores` can see that folder.

A checkpoint is named by the entry that ordered it. So a beginning with N kept ones is founded no earlier than in entry N + 1, and the leader pads the log if need be.
Only 1 GiB of them is taken, since the run stands still meanwhile. The first since a forced upgrade is always taken, as nothing can replace it.

An inherited record has epoch 0 and generation 0. The old numbers would name other tables in the new run.

## Orders

A pause and a resume are inherited. A stop could have been too, but it names a tick on which the new run would have to end, after a replay, and a drain names a worker that is gone.
So `up` puts a file into the amendment's box, and a gateway that finds it there answers 503. It looks again after the leader has confirmed, so whatever got 200 was in the log before.
`up` then reads the status once more. The command gives its order again, to the new run.

## One door

An added line goes through the leader's own `Vetting`, in a fork, with the room that the folder's workers have beside the saved grid.
If the amendment drops something too, the grid is that of the checkpoint from which it starts, since the dropped input may be what fills the workers.

That is an estimate: a small ignition may grow. A cluster's next workers are not known at all, so it gets the trial with ample room.
What backs both up is that any founded run can be amended, even one that has never had a generation.

## Tests

`test_amendment_series.py` plays seeded series of inputs, orders, amendments, moves and restarts, on `up` and on three machines, and checks each row of the first table after each step.
