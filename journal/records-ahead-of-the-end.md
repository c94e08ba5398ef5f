# Copying the records ahead of the end

**The problem.** A snapshot has the record of every tick, 250 bytes each. The last one fetched them all after the signal, at about 10 s for each million, and [the nodes left before it had them](bugs/bug-final-snapshot-grows-with-age.md).

| option | result |
| --- | --- |
| Only let the writer show that it lives | Built too. It saves `final`, but the end still grows with the run, and a scheduler does not wait. |
| Larger answers from the gateway | Not built. It gains a constant factor. |
| A file for each archive, linked from the last snapshot | Not built. `records.jsonl` is documented, and a program that reads it would get a part without a word. With `--snapshot-every 0` there is no last snapshot, and snapshots that share a file also share its damage. |
| **Write the next snapshot's file while the run goes on, and rename it** | Chosen. The format stays, and each snapshot has files of its own. |

**The design.** `KeptRecords` appends the records of saved ticks to `records-RUN/records.jsonl`, whenever there are 1,024 more. The writers take turns by the folder's lock, for a second each.
Each keeps a running checksum, so the end reads nothing either. A periodic snapshot copies the file and checks it. The last one adds the rest and renames it.

A saved tick's record can still change: an alarm may withdraw it, or the run's folder may be restored from a backup. So before it is extended, the file's last line is compared with the run's record of that tick.
That has the grid's digest and the generation. If they differ, the file is begun again.

The other writers do not check a `final` that one of them has only just set. That would read all the records under the lock.

**What still grows.** These read or copy the file at the speed of the disk, and the nodes wait for them.

- A launch begins its file with a copy from `latest`, in the background. An end in those first seconds finishes that copy.
- If a run ends on the very snapshot that it has already, as after a long pause, that is checked.

An amended run has a new name, and fetches its inherited records in the background.
