# Copying the records ahead of the end

**The problem.** A snapshot has the record of every tick, about 300 bytes each. The last one fetched them all after the signal, at about 10 s for each million, and [the nodes left before it had them](bugs/bug-final-snapshot-grows-with-age.md).

| option | result |
| --- | --- |
| Only let the writer show that it lives | Built too. It saves `final`, but the end still grows with the run, and a scheduler does not wait. |
| Larger answers from the gateway | Not built. It gains a constant factor. |
| A file for each archive, linked from the last snapshot | Not built. `records.jsonl` is documented, and a program that reads it would get a part without a word. With `--snapshot-every 0` there is no last snapshot, and snapshots that share a file also share its damage. |
| **Write the next snapshot's file while the run goes on, and rename it** | Chosen. The format stays, and each snapshot has files of its own. |

**The design.** `KeptRecords` appends the records of saved ticks to `records-RUN/records.jsonl`, whenever there are 1,024 more. The writers take turns by the folder's lock, for a second each.
Each keeps a running checksum. A snapshot checks the file against that, and adds the rest. A periodic one then copies it, and the last one renames it.

A saved tick's record can still change: an alarm may withdraw it, or the run's folder may be restored from a backup. So before it is extended, the file's last line is compared with the run's record of that tick.
That has the grid's digest and the generation. If they differ, the file is begun again.

The other writers do not check a `final` that one of them has only just set. That would read all the records under the lock.

**What still grows.** These read or copy the file at the speed of the disk, and the nodes wait for them.

- The last snapshot reads the file once. At first it trusted the checksum, and a tester's one bad byte gave a `final` from which nothing could start. A damaged file is now fetched again.
- A launch begins its file with a copy from `latest`, in the background. An end in those first seconds finishes that copy.
- If a run ends on the very snapshot that it has already, as after a long pause, that is checked.

An amended run has a new name, and fetches its inherited records in the background.

**Gaps.** The first design never asked again for records that the run had lacked, so `final` kept the gap of a lost archive though its disks had come back. A model that tested the merged fixes found that.
Each gap is now noted, and asked for at every turn. If the run has any of it, the file is begun again. A snapshot with a gap is no start for one.

## Two million ticks

A tiny fire ran unpaced on 14 machines with TLS and `--grace 5`, each in a network namespace, with a snapshot every five minutes. They shared four cores with other work, on a host with a load of 90 to 180.

It had 36 guests and 101 inputs, and each of five faults twice: the worker killed, the worker frozen for 4 s, the leader killed, and a power cut of a store's machine and of etcd's first, which was a writer. Guests also joined while that one was off.
Then every `node` got SIGTERM.

| | |
| --- | --- |
| from the signal to `final` | 1.8 s, with 645 MiB of records |
| to the last exit | 7.4 s, of which 5 s are the usual lingering. All 14 exited with 0 |
| `final` | tick 2,001,787, where 2,000,349 had been published at the signal. `verify` calls it sound |
| against `reference` | all 2,001,788 records are equal, and so are three ticks computed from `final` |
| inputs | the 101 that were acknowledged, each once and at its tick |
| three guests getting their numbers | 0.2 to 0.7 s, with no trend |
| a writer's `node` | 82 to 93 descriptors; 40 MiB at first, 67 MiB at 0.9 million ticks and 71 MiB at the end |

An earlier run had `final` after 1.0 s and the last exit after 6.4 s, but a mistake in our checker threw its folder away before the comparison. Neither run had the handling of gaps yet, nor read the file at the end. `verify` did that in about a second.
