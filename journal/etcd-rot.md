# When a bit flips on an etcd disk

## The problem

etcd checks its write-ahead log, but not its database. Raft gives every member the same transactions, and each member then
evaluates them against its own database and answers from it. We had trusted whichever member answered first.

- One flipped bit in the log's base image, on one member, changed an acknowledged input. Wrong ticks were published with no alarm.
- One flipped bit in an entry killed every new coordinator, because each read from the same member.

The simulator had missed both, since its etcd was one perfect map.

The class is wider than changed values. A member whose head has rotted refuses every write that the others apply. A member
whose head's *key* has rotted starts again with the revision before: an older head whose checksum is good. Such a member applies a
deposed leader's write that the others refuse, so no checksum alone can keep the log from forking.

## Options

| option | |
| --- | --- |
| etcd's `--experimental-corrupt-check-time` | Not tried. It is periodic, so a coordinator can read the damage first. Its alarm stops all writes, and an etcd that somebody else runs may not have it. |
| A checksum in every value | It misses a lost key, an outdated value and an older head. |
| Hashes that lead from the head to every value, and answers from one member | It misses only the older head, but that one forks the log. |
| **The same hashes, and a result counts only when a majority of the members gives it** | Chosen. It costs a second request for each transaction. |

## What is done

- **Hashes** (`log_copy.hpp`). Entries were chained already. The head now has the base's hash too, and a checksum of its own.
  A new leader takes each value from any member that has it sound, so it can lead even if every member is damaged somewhere.
- **A majority** (`etcd_quorum.hpp`). Repeating a transaction was harmless already, so it goes to two members of three, and to the
  third if they differ. Retries moved from the host into this state machine, where the simulator runs them.
- **Repair** (`etcd_scrub.hpp`). Each supervisor checks its own member every 5 s. Coordinators give no orders: a `node` takes none
  from the network, and with two damaged heads there is no leader to give one.
- **Which member may go.** Damaged members rejoin one at a time, and only while the others have a quorum and one of them is wholly
  sound. That one is made Raft's leader first, because a new member may be sent the leader's database. A member with a longer log than
  the sound one is never given up, so that the repair cannot destroy the last good copy, as [an earlier one did](etcd-membership.md#what-failed).
- **No sound copy.** A standby that cannot read the log tells the gateways why, and tries again every 5 s.

## How the log is written and read

This is the manual's text at 06e14771.

A `Rehome` gives the whole new list of stores of each chunk that it names. A `Retirement` takes a store off the list of witnesses,
and leaves the chunks' lists alone unless it says that the store is gone for good. A `StoreLocation` says whether the store is lasting,
and so a witness. `Witnessed` names the saved checkpoint as well as its tick, since a tick can be saved twice.
`Books::given_up` lists the saved checkpoints that were lost. An `OverflowedTick` names the first tick that an overflow keeps its generation from publishing.

A manifest of over 768 chunks is spread over several entries. Each `ManifestPart` has the next chunks, and says how many came before it; 0 begins anew.
The `Manifest` has the rest, and is joined to the parts if its first chunk begins where they end.

A `Founding` gives a run its origin and its planned inputs. Each of those is logged again as an `Input` just before its tick is sealed. A `Retention` keeps the saved checkpoint for going back to.

A `Reservation` keeps room for an input until a tick: `bytes` for what it ignites, or `growth_bytes` for what it grows by.

Besides the run's progress, entries hold what became of commands. A `RefusedInput` has the hash of an input's key and JSON, and the
answer that they keep. `Commanded` has the numbers of the latest 256 pauses, resumes and stops, so that no leader obeys one again,
and says whether a pause comes back when the stop is lifted.
`Repartition` says whether a move that the operator asked for is still owed.
A `CheckpointOrder` is given a second time, with no `spread`, if somebody is waiting for it.

The hashes lead from the head to every other value, so a key that is changed, missing, renamed or outdated is noticed.

Every request of a coordinator is one `POST /v3/kv/txn` to etcd's JSON gateway:

    if head is as expected:  delete ranges, put keys (or scratch), then read head (or every key, or all from some key on)
    else:                    put scratch, then read the same

Both branches write, so every answer has been through consensus. Every change also changes `head`, so a repeat is
refused, and is harmless. Each member evaluates a transaction against its own database, so the request goes to a majority of
the endpoints (half, if their number is even), and counts once that many have answered with the same sound head. The others are asked
at once if one fails or disagrees, and all that are missing are asked again every 100 ms, or after twice the usual answer if that is longer, up to 600 ms; after 2 s the outcome is unknown.
A claim reads the log from all members, takes each value from any member that has it sound, and has 400 ms and 5 s.
A larger request is repeated less often, so that its repeats come to at most 256 KiB a second for each member.

A log of over 256 KiB is read before it is claimed: once, from one member, and from the next only if that one fails or lacks a sound copy
of something. That read has 5 s to begin, and then ends only if it pauses for 2 s. The claim reads only the later entries, and the hashes
must lead from the head that a majority has given through both parts.

## Who may reach a local etcd

`up`'s etcd listened in plain HTTP on loopback, and etcd's JSON gateway takes requests from any origin, so a web page could delete a run.
etcd's `--cors` and `--host-whitelist` would not stop another user. Unix sockets would stop both, but need a second transport in our client.
`up` now uses the mutual TLS that `node` has, with a certificate that is new for each launch. The members already reached each other
through Unix sockets, whose permissions followed the umask; their folder is now closed to everybody but its owner.

## Measured

Two workers and a tiny fire, with the old and the new program side by side, on a machine with a load of 70 to 100 on 32 cores.
The new figures include TLS and the supervisors' checks. The first three rows are two runs of 20 s.

| | before | after |
| --- | --- | --- |
| cores that etcd uses, paced at 100 ms | 0.17, 0.19 | 0.29, 0.31 |
| the same, unpaced | 0.43, 0.60 | 0.59, 1.03 |
| ticks a second, unpaced | 817, 3,212 | 621, 2,567 |
| with 14 MiB of inputs in the log: the gap after the leader is killed, four times | 0.9 to 4.5 s | 1.3 to 2.4 s |
| the same: the peak memory of an etcd member, and of `up` | 220 to 380 MB, and 12 MB | 660 to 710 MB, and 130 MB |

At most 64 ticks are sealed ahead, so ticks as short as these wait for etcd, and we take the lower rate to be a slower write. We did
not measure an unpaced run of a real size.

In the simulator, 12,000 fresh seeds passed, and 3,000 more in which etcd also goes back.

## What failed

- The first repair never happened. etcd answers a transfer of leadership with `{}`, without the header that we demanded of every
  answer. The script that showed the defect passed all the same, since the run read around the member. The tests now wait for its new identity.

## What is left open

- Two members that go back to the same sound head outvote the third. That is etcd going back, which [the stores notice](witness.md).
- Damage that the next base image replaces before a check sees it leaves no trace, and that member keeps its disk.
- Our tests move Raft's leadership, but their logs are too short for etcd to send a new member a whole database.
- While a member rejoins, both others must answer.
