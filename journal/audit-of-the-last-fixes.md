# The audit of the fixes that made the tests steady

Many small fixes had been tried only by their authors. A model that wrote none of them ran the outside audit and the 130 scripts of old defects again,
and added trials for those fixes. Each machine was a `node` in a network namespace, with TLS. Clients recorded every tick, window, status, input and order,
and the record was judged against `reference`. **No trial showed a wrong tick or window, an answer that went back, or a lost input or saved tick.**

The program was that of c59454af unless another is named. Each trial ran once, on up to 16 machines, on a host of 32 cores with a load of 50 to 250.

## Findings

| what | cause | since then |
| --- | --- | --- |
| With a feed of inputs, SIGTERM to every `node` left no `final` snapshot in 7 ends of 7, and in 6 every `node` exited with 0. Ctrl-C on `up` did the same. | The run takes inputs after the snapshot. The link was then rightly withdrawn, but in silence. | On 61e92ed6 one `node` says so and exits with 1, in 4 ends of 4. Fixed later: a run that is ending takes no new input. |
| Ctrl-C on `up --snapshots` left none, and did not say so, if the stores or coordinators were stalled or the gateway was away. | It waited in only two states, and gave up at one missed status. | Fixed in 61e92ed6, on which the same 14 interrupts were tried again. |
| Two interrupts 5 ms apart cancel the final snapshot. | The stop ignores the second, and the snapshot then finds it. | Open. `up` says so. |
| A gateway that has itself raised the alarm that replicas differ answers `stop` with 503 after 8 s, in 6 trials of 6. | It ignores the leader's updates from then on, as at 897f3e2. | Fixed: it goes on following the log, and only takes no tick from it. |
| With two of ten workers capped at 1 and 3 Mbit/s, nothing was saved for about 68 s. | The second was named only after the rollback for the first, which 8f4305d9 meant to prevent. Probably it gathered too little blame, since only two ticks passed in 43 s. | Open. Guarantee 22 covers only one worker. |

A machine that was frozen for 12 s as all got SIGTERM woke to find the others gone, and exited with 1, as did a leader frozen for 7 s under a feed. The trial had demanded 0.
The run resumed each time, and without a feed `final` was whole.

## The promises

[The 76 frozen promises](audit-of-the-promises.md) were checked in 44 trials with seed 16, on 104,099 tick records and 24,578 windows. All 41 kinds of forged record were caught.
66 held. P21, P37, P73, P75 and P76 are not checked by that audit. Five were reported as broken:

| promise | why |
| --- | --- |
| P38, P40 | The case expects a checked upgrade after a crash, which is refused on purpose. A copy that stops the run first held. |
| P52 | [The paused drain](bugs/bug-paused-drain.md). |
| P54 | A worker that ran a quarter of the time was not named in 12 s. The others' steps varied from 5 to 50 ms too, which fits [the known issue](bugs/bug-starved-worker-on-a-busy-host.md). It was not tried on a quiet host. |
| P68 | `/healthz` and `/readyz` need no token, on purpose. |

One wildfire no longer fills its workers within the case's minute. A copy with cells of 1 m did, and held on 61e92ed6.

| [guarantees](../docs/guarantees.md) | added trials | result |
| --- | --- | --- |
| 10, 17: etcd's newest log | Five members. Three or four old disks make a quorum and write 7,600 times. The newest wake while the `node` of the leader, of two followers or their own is stalled. Then etcd is refounded. | held |
| 19: the guard blocks no repair | Two of five members are far behind by different amounts, and the quorum needs both. A sound member then leaves. | held, with no false warning. The true warning was not provoked. |
| 6, 7, with replicas, routing and rebuilding | Nine readers, and a move every 0.4 s. Seven times, workers are killed with one or both gateways, and twice with the leader. Run with rollbacks, with `--recovery rebuild`, and with `--replicas 2 --as-large`, the last on 5579dd93 too. | held. Gaps and rollbacks (24, 31) were not judged. |
| 8: the uploader | Stores at 10 and 100 Mbit/s and uncapped. Three power cuts just after a save, the last with the fastest store's disk lost. | held |
| 1, 23, 28: the balancer | 18 workers of 96 MiB, a fire that swells and jumps, and a machine that runs half of the time: 159 epochs in 321 ticks. | held |
| Orders after a worker's alarm | On 5579dd93, with a worker cut off from the leader and one gateway. | held in 5 of 5 |
| 32: replicas that differ | On 5579dd93, with one replica's reports delayed. | Both gateways named the shard and the tick, in 5 of 5. |
| 13: final snapshots | No feed, and a gateway's, the leader's or a plain machine frozen for 2 or 7 s. A branch of `up`'s last snapshot was compared with `reference`. | held in 7 of 7 |

The one `Backoff` was only read: its five waits are the same as before. A checkpoint's longer pause (2008d4b5) and an input during a replay near the memory limit (36cc434b) were read, and not provoked.
Old disks and other runs' folders were tried by the audit. Folders of the last release were not tried.

## The scripts of old defects

None showed its defect. 122 ended with "gone" at once, but two of those had shown nothing.

- 72, 76 and 123 could not set up, and 102 passed only by a refusal, because c59454af refused sound hours and heights. All four passed on dcc551f1.
- 27 did not start, and kept no log. Its weather has the same fractional hours. It passed on 61e92ed6.
- 22, 56, 80 and 98 passed on 5579dd93, in copies that declare `omits` and link libdeflate and IPSec_MB.
- 68's stand-in for `sinfo` is outdated, so its job never began. A mended copy passed on 61e92ed6.

## Again on the final source

All of this was repeated on aafaf87a, with the same seeds. Five trials at a time shared 8 cores of a host whose load went from 14 to 174, so cases that ask to run alone did not.
**No trial showed a wrong tick or window, a lost input or saved tick, a crash or a lasting hang.**

| what | result |
| --- | --- |
| The audit: 44 trials, 102,613 tick records and 25,042 windows | 66 promises held, and all 41 kinds of forged record were caught. The same five were unchecked, and the same five were reported as broken, for [the same reasons](#the-promises). The same wildfire did not fill its workers. |
| 17 added trials: 32,863 tick records and 15,899 windows | 14 held, among them replicas, rebuilding, routing, the stopped upgrade and the larger wildfire. Three broke P28, as the next two rows say. |
| SIGTERM to every `node`, with a feed | 6 ends of 7 left no `final`. Each time a `node` said so and exited with 1. |
| The same with no feed | All 9 left a whole `final`. In the two in which a machine was frozen for 12 s, it exited with 1. |
| Two slow links | The saving went on after 47 s and a rollback. That is within the limit of 60 s, but one pass does not close the issue. |
| 14 interrupts of `up` | 12 left a whole `final`. The two double interrupts left none, and `up` said so. |
| Orders after an alarm | After a worker's, they held in 5 of 5. Differing replicas were named in 5 of 5, and `stop` still failed in each. |
| The 130 scripts of old defects | None showed its defect. 124 were gone as they are. 22, 56, 68, 80 and 98 needed their mended copies. 59 could not keep its pace before the move beside four other clusters, and passed when run once more without them. |
| Defect 27 | Gone, in the unchanged script. A tick with a reading took 2.9 ms at first, and 1 ms after 981 readings. |
| `make demo` in a fresh clone, and the unpacked tarball and Debian package | Each served the map's files, survived a killed worker, equalled `reference` for 300 ticks, exported, and saved on Ctrl-C. The packages ran their own etcd, with the checkouts hidden and no usable `PATH`. The host already had Debian's packages and a warm compiler cache. |

After script 65 kills `up` and starts it again, the status says for about 4 s that the last checkpoint is not reaching the stores. The next checkpoint is then saved. The cause was not traced.

### A late node waits for a withdrawn snapshot

In one of the seven ends with a feed, a machine that had been frozen for 7 s took 104 s to exit. It said "no machine is writing it; do all share that folder?", though all did.
Another `node` had written `final` and withdrawn it for a later input. `SnapshotSeries::write_final` cannot tell a withdrawn link from one that is still to come, so it waits out its 90 s.
That is longer than the 75 s that the systemd unit allows. Nothing was lost. The link is now renamed `withdrawn`, which ends the wait.

### P54 is the known limit of a starved host

The cause is [as recorded](bugs/bug-starved-worker-on-a-busy-host.md). To test that, the case was run with more and with less contention. A copy also read from the kernel
how much of its runnable time each worker's busiest thread waited for a core. These are all the runs:

| cores | workers' wait for a core | the starved worker is named |
| --- | --- | --- |
| 8, alone on a nearly idle host, as the case asks; seeds 16, 1 and 2 | not read | in 3.3 to 3.4 s |
| 8, beside other clusters | 34 to 60% | within 4 s |
| 8, as four other clusters started, at a load of up to 138: the audit's own trial | not read, but like steps took 18 to 87 ms | not in 12 s |
| 2 | 49 to 81% | not in 12 s |
| 1 | 78 to 90% | not in 12 s |
