# Uploads overlap the ticks, as far as their slack allows

These rules have been replaced: see [saves take what the ticks leave](saves-that-yield.md).

## The problem

At [the full size](full-size-proofs.md) a save took 9 to 18 s, and the next began at once. So the saved tick was up to 43 s old, and a rebuild replayed 157 ticks.

Neither the processors nor the disks were the bound. Uploads had only [the time between ticks](bulk-bytes.md#when-uploads-may-go) until they were overdue, after 7.5 s, and the workers' traces show how little that is.
These are the median worker's means, in milliseconds from the start of its step.

| `storm-2b` | its step ends | its last neighbour is heard | left for uploads | with the rule below, estimated from the same traces |
| --- | --- | --- | --- | --- |
| 50 machines of 8 cores | 27 | 63 | 32 | 58, or 77 for a late quorum |
| 25 of 8 | 45 | 81 | 14 | 32, or 48 |
| two replicas on 50 of 8 | 45 | 80 | 14 | 29, or 47 |
| two replicas on 160 of 4 | 37 | 86 | 9 | 21 |

On 50 machines most had sent all their copies within about 7 s. A few with slower links sent about 40 MB/s until they were overdue, and then three times that. The save waited for those.

## Options

| option | verdict |
| --- | --- |
| Upload at any time | The overdue part of each save shows its price. On 25 machines the mean step rose from 42 ms to 48, and the 95th percentile of the gaps from 122 ms to between 139 and 178. On 50, where only the stragglers were overdue, nothing changed |
| Upload to a store only once its machine's workers say that their steps have ended | It needs two more messages a tick, and leaves a slow link idle during the step. Not built |
| **Overlap the tick by a multiple of the last tick's slack** | Chosen |
| Let a machine that is named for its link keep its own first copy | It is in no copyset, so it sends two copies for its quorum where others send one, and is a likely straggler. Five to ten were named in each run. But the saved tick would then rest on a slow machine and one other. Not built |
| Give only every few checkpoints a third copy | It would take up to half of the checkpoints' bytes off the links, and is the largest step left. But most saved ticks would then never survive two lost disks, and a lost shard would load from a single store. Not built |

## The rule

A tick's *slack* is the time from its boundary until the next tick is due. A worker with over two chunks waiting for one store may begin uploading earlier than its last boundary, by that slack for every four threads.
An upload takes up to two cores of a cloud machine, so that uses about half of the slack. Such uploads overlap only the wait for neighbours, unless the quorum is late, when they overlap the step too.
They stop in the last fifth of the period, while tiles are shipped, and on a machine that is being emptied for its link. After a late tick there is no slack, and no overlap.

A new order drops the last copies that are not sent yet, and the stores then fetch them from each other, at any time. Quicker saves would so have turned polite traffic into impolite.
After a save of over 5 s, the next routine order therefore waits while most writers are still uploading: for half as long as the save took, and 5 s at most.

## What each part gained

In the simulator, three workers of 8 threads ran 400 ticks. Each cell has the seconds that the saves took, the saved tick's greatest age, and the MB that were repaired. Its links cost no processor time.

| | 35 MB each at 12 MB/s; steps of 40 ms | 105 MB at 60 MB/s; 45 ms | 105 MB at 100 MB/s; 68 ms |
| --- | --- | --- | --- |
| before | 8.6 to 9.2; 19.0; 194 | 4.7 to 7.7; 13.4; 837 | 7.3 to 8.0; 16.1; 283 |
| overlap the wait | 8.3 to 8.6; 17.7; 161 | 4.7 to 5.4; 11.2; 916 | 5.6 to 7.6; 14.4; 608 |
| and the step | 5.4 to 8.3; 16.8; 254 | 3.9 to 4.9; 9.9; 1,001 | 4.1 to 5.3; 10.8; 1,051 |
| and wait for the last copies | 5.4 to 5.6; 14.8; 38 | 3.9 to 4.9; 12.1; 485 | 3.6 to 5.2; 11.7; 597 |

The worst gap was 126 to 156 ms before, and 125 to 136 after. The wait can cost age, and buys fewer repairs during steps.

`storm-600m` then ran once with each build, on real machines of 8 cores. Twelve of them have the load that `storm-2b` gives forty.

| | machines | a save's median; worst, s | oldest saved, s | gap p99; worst, ms | repaired, GB |
| --- | --- | --- | --- | --- | --- |
| 7f33610e | 12 | 4.5; 10.7 | 19.7 | 148; 204 | 5.8 |
| ca4ffaee | 12 | 4.0; 6.9 | 15.4 | 135; 158 | 3.4 |
| 7f33610e | 8 | 7.1; 13.0 | 22 | 155; 199 | 7.2 |
| ca4ffaee | 8 | 3.5; **19.2** | **34** | **558; 1,429** | 2.7 |

In the last run a host took four cores from one machine from tick 380 on, whatever it was sending. Before that, its saves had taken 2.1 and 4.9 s where the other build's took 5.1 and 8.2.
On 12 machines the links now carry 250 to 350 MB/s during a save, of the 250 to 450 that they can. **So the saved tick is younger by only a fifth, and the rest must come from fewer bytes.**

In all these runs the order waited while a quarter of the writers were uploading. That let a few slow ones put it off by 2 s, so it now takes more than half.

## The end of a save on a slow link

Seed 30038, with `--branches --rollbacks --only-replicas 1`, failed `progress` after the change to loading below had given it another story. Three workers behind one link of 1 MB/s had two checkpoints to save within 60 s,
while answers to queries took up to two thirds of that link. The saves took 26 and over 35 s. Each row adds to those above it.

| waste | change | the two saves, s | the seed |
| --- | --- | --- | --- |
| A repair read 2.8 MB from the store behind that link, for 25 s | It leaves a store after eight times as long as another took for as many bytes. It then took 2 s | 26; over 35 | fails |
| A large chunk began last, and crawled on with one connection's share | A part that is waited for sends its largest chunks first | 27; over 34 | fails |
| Of 28 MB, 8 were last copies, sent beside the quorum's last chunks | A store that would begin a last copy first waits, once, for as long as it would itself need for those chunks | 24; 32 | fails, for its third copies |
| The stores gave a crawling upload 5 s from when its chunk was listed | They count from its first part | the same | passes, with little margin |

By itself, the wait brings the quorum in `bulk_bytes_test.cpp` from 18.9 s to 16.1 behind 2.5 MB/s, where 16 is the least, and from 1.45 s to 1.29 behind 62.5 MB/s. A frozen third store costs no more than before.
Its first version took the rate from the spacing of the last eight acknowledgements. After a few tiny checkpoints that would have been a wait of minutes, so it now uses the route's own bytes and time in this checkpoint.

## Loading

A lost shard's chunks are all in one copyset, to which the lost machine belonged. So two stores serve the whole load, and only one if the last copies are missing.
To spread a worker's chunks over several copysets would need more links, and more pairs of lost disks would lose a chunk. It was not built.

A hash used to choose the store for each chunk, so the slower of the two set the time. A fetcher now asks the one at which it has fewer chunks under way. In `load_rate_test.cpp`, a crew of 16 with five chunks each
takes 1.53 times the least time where one link is three times as fast, and 1.05 on equal links. It took 1.73 and 1.15.
