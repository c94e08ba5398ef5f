# The audit from outside, after the merge of replicas and lasting machines

The auditor and second reader was a model that wrote none of this code. It ran the audit that was written from the documents of b246a04, with seed 1,
on 8da13674. Clients record all that they send and get while machines fail, and the record is judged afterwards.
The trials shared ten cores with other work, at a load average of 140 to 550, so they say little about promises of time.

**No trial showed a wrong tick or window, and no running cluster lost an input or a saved tick.** Reading found one bug, in `snapshot --stores`.

## An old tick was passed off as the saved one

Only seven stores keep the manifests, and from 15 stores on they are a minority. With old copies of those seven folders, `snapshot --stores` gave tick 12
where tick 57 was saved, said `complete`, and exited 0. The inputs were not affected, since every witness keeps those.

| option | |
| --- | --- |
| doubt any keeper that is behind the furthest store | after a power cut, some store is often an entry ahead |
| put the saved tick into the lineage | every store would fetch a piece for each checkpoint |
| **put it into every store's witness** | eight bytes |

The command now writes the earlier tick, names the later one, and exits 1. It does the same if the power failed after some store had witnessed a manifest's entry, but before
any keeper had. The test in `test_salvage.py` fails without the fix.

## The cases as they were

At 897f3e2 two cases broke promises: the drain of a paused run, and `builds`. Here 34 of 44 held at the first attempt, one of them on the build with the fix. These did not:

| case | what showed | cause and evidence |
| --- | --- | --- |
| `removing-machines` | a drain began a new generation | the product; the known issue of 897f3e2 |
| `builds` | no checked upgrade after a crash | the case: that is refused on purpose. Also, a `node` that was started right after a kill found its folder in use, and exited; 7c0f3c07 has since lengthened that wait |
| `full-cluster/wildfire` | the cluster never filled, twice | a blinded check: the fire levels off at 6.2 million cells, and 48 MB a worker. With cells of 1.25 m instead of 2 m it fills, and holds |
| `etcd-disks/three` | no tick for 69 s | load: one member had not finished rejoining when the case took a second, so two of three were out. The run resumed by itself |
| `leader/beside_etcd` | two gaps of 3.8 s, where 2.1 s are allowed | probably load: both began about a second before the fault |
| `workers/hotspot` | a gap of 10.1 s, where 8 s are allowed | probably load: 8.8 s went on replaying 59 ticks |
| `spares-come-and-go` | a healthy worker was dropped | probably load: the recorder itself was kept waiting for 14 s in all |
| `old-ticks` | nothing was archived in time | probably load |
| `input-bursts/hotspot` | a gap of 26 s, a change of leader, and 503s | **not settled.** The recorder was kept waiting for 109 s in all |
| `input-bursts/wildfire` | not over after 300 s | **not settled** |

The five rows from `etcd-disks/three` to `old-ticks` held when run again, four of them by the audit's own rule for trials whose recorder was kept waiting. That fits load, but does not prove it.

## The new promises

Thirteen fault cases were each run with `--replicas 2` and with `--as-large`. All 26 trials held at the first attempt, with 58,156 checks of ticks, 16,620 of windows and 6,722 of inputs.
The audit noticed 40 of its 41 kinds of forgery in those records. These cases are new:

| promise | what was done | result |
| --- | --- | --- |
| lasting machines | six others of nine vanish with their disks, also in a power cut | held |
| inputs outlive etcd | snapshots of five stores after power cuts that drop unsynced writes; with two old folders; with too few | held |
| a cold start without a sixteenth | 20 stores of 21 | held |
| a minority of old disks is noticed | 13 stores of 21 take an input. Ten go back with etcd, and three stay away; then two of those return | nothing was published or acknowledged. The status named the loss in the second trial; in the first there was no leader yet |
| the last copy is waited for | nine stores of 21 are lost with all copies of a chunk, then a worker and the leader | it waited, and resumed from that tick. The case then demanded a save that it had turned off; it is mended, but was not run again |
| one replica costs nothing | a machine is lost in six ways | no rollback, and protection returned. **The gaps are not settled**: up to 1.59 s, and 0.67 s in a second trial, where 0.6 s are allowed. The first had gaps of 0.9 s before any fault |
| a saved tick outlasts both replicas | both machines lose their disks | held |
| a takeover delays no tick | the leader and etcd's members are lost eight times | missed in a crowded trial; no gap over 0.6 s when the audit ran it again |
| a checked upgrade | `builds`, with a `stop` first. After a crash it must be refused | held on the build with the fix. In a crowded trial before, there was no leader yet when the case gave its commands |

Only six cases were run on the build with the fix, beside the one for the bug itself. All held.

## A second reading of changed tests

| change | verdict |
| --- | --- |
| mislaid disks are all found once half are back, if a saved chunk is on none | Sound. It ends only a state in which giving up the tick is documented, and no checker is excused. A chunk that counted with too few copies is still caught when its manifest is logged |
| `late-worker` allows requests and replies for pages | Acceptable, but weaker. They are not caused by lateness, and occur only above 128 workers. Nothing bounds how many a late mirror gets |
| the checkers count the wider quorum | The same below 16 stores, and stricter for inputs above. `log-loss` is looser from 20 on, but only for entries that no client was told of. They share the product's formula, which `witness_quorum_test.cpp` checks by itself |
| `StoresThatStartTogether...` replaces `ABurstOfNewStores...` | Acceptable. Trust is no longer withdrawn at once, but within half a second. The new test demands what makes that safe: such a store is not asked to witness. It tests the guard alone, and not that the leader makes the call later |
| the fault tests' folders are on a tmpfs | No fault stops biting. Failing syncs come from a preloaded library, the full disk was a tmpfs already, and their power cuts never dropped unsynced writes. Strikes go by events. A random kill now seldom lands inside a sync, and only `tests/cluster/` meets a real disk |
| timeouts of 3,000 s instead of 900 and 1,200 | Sound. They apply only to tests that compute at idle priority, and no test's own bound changed |

**`simulate --many-stores --log-loss` does not test the reader's bound.** The story with old disks pauses just under half of the stores, so 11 or 12 go on, and a write needs 13 or 14.
Nothing is acknowledged in the stretch that is lost. It should pause only as many as leave a quorum. `witness.pml`, `ColdStart` and the trial above do cover that bound.

## The wider quorum, by reasoning

No way was found to lose an acknowledged input with a minority of old disks, beyond what [the promises](../docs/guarantees.md#what-is-not-promised) exclude.

- **Crossing 16 and 20.** For each size from 5 to 3,000, it takes at least as many unseen retirements, or unseen joins, to fool a reader as with a bare majority. Neighbouring quorums always overlap.
  At exactly 20 there is no margin: one retirement takes the quorum from 13 to 11, and the reader counts on 12. That is the old limit of etcd going back to before a retirement.
- **Format 9.** No entry is added before the log is trusted, so a log ends in format 10 only after the stricter roll call. A snapshot takes its witnesses only from a folder of format 10.
- **Split manifests.** A new leader begins again with part 0, which clears what was staged. A whole manifest begins with the first key, so it never joins stale parts. A draft with a part is always appended, and no generation begins in it.
- **Retiring stores that chunks still name.** Their copies count as out of reach, not as absent, so the run waits for them.
- **A saved tick** can be lost with three old disks of any number, if they are a chunk's three. The promise is about a minority of the disks that hold something. The run then computes it again.
