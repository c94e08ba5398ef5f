# The last proofs on real machines

## The questions, written before the runs

One machine of 32 cores holds neither 2 billion cells at this pace, nor an hour of them, nor 150 machines that fail apart.
The project had 175 core-hours of machines left, so each question gets one set and few runs.

1. On the brief's 400 cores, with defaults, what do `fire-2b` and `storm-2b` lose to a destroyed machine, a frozen one, a capped link and the leader's loss in mid-move? Is every tick right? This needs 50 machines of 8 cores.
2. Do memory, disks, etcd and the saved tick's age stay bounded through the brief's hour, as a wildfire grows from 50 million cells to 2 billion? This gets the fewest machines that hold it.
3. Do the guarantees hold, as clients see them, on 150 one-core machines that are destroyed, frozen, cut off and lose power under load?

## On 400 cores

**`fire-2b` keeps its schedule through all four faults. `storm-2b` has no slack on such machines, and never makes up what a fault costs.**

These are all the runs, in order, one of each, made with `bench/series.py`. The build is 4a507770 with its defaults, under the forecasters, an input each second and a forced move every 30 s.
Beside the 50 machines were three heads of 8 cores and three clients. Some or all lacked AVX-512. The bare lockstep on 36 took 45 and 51 ms a tick, with a p99 of 135, where [the last such set](where-the-time-goes.md#eight-cores) took 30.

**Every tick was right, and nothing rolled back.** `storm-2b`'s totals were compared with the golden file, and `fire-2b`'s totals and digests with `reference`.
Each cell has the worst gap in ms from that fault until the next, and the worst lag in seconds. The gap's target is 200.

| from tick | `fire-2b` | `storm-2b` | `storm-2b`, d4218dbd, to tick 584 | `storm-2b` with no fault at all |
| --- | --- | --- | --- | --- |
| 30: no fault | 134; 0.04 | **323; 9.8** | **295**; 1.0 | **227**; 1.2 |
| 490: the fullest machine is destroyed | 120; 0.02 | **4,497; 17** | **6,858; 8.8** | **212**; 1.0 |
| 590: the fullest is frozen for 5 s | **290**; 0.2 | **2,224; 22** | | **239**; 0.9 |
| 680: the fullest's link is capped at 200 Mbit/s for 10 s | **530**; 1.2 | **2,377; 31** | | **263**; 1.5 |
| 790: the leader's is destroyed during a move | **247**; 0.15 | **322; 33** | | **226**; 2.0 |
| billions of cells during the faults | 0.86 to 1.9 | 1.5 to 2.1 | 1.6 to 1.9 | |
| gap p99, ms; gaps over 200 ms | 197; 8 | 783; 60 | 198; 5 | 198; 8 |
| lag at the end, s | 0.02 | **33** | **8.8** | **2.0** |
| oldest saved tick, s (target 20) | 12.6 | **61** | **47** | **39** |
| a worker's peak memory, mean; highest, MiB | 459; 637 | 2,772; 3,705 | 2,742; 3,632 | 3,698; 4,719 |
| input delay before the faults, p50; worst, s | 0.89; 1.0 | 0.91; 1.8 | 0.89; 1.1 | 0.88; 1.2 |
| the worst after them, s | 2.7 | 8.8 | | |
| queries' p50; p99, ms (target 250) | 48; **2,916** | 274; **6,381** | 77; **6,466** | 65; **358** |
| failed queries, all with 503 | 0 | 12 | 197 | 0 |

"Destroyed" means that its processes were stopped and its packets dropped both ways. No query's tick went back.

- **The second run was 9.8 s behind before its first fault.** One machine's host took 4.4 of its 8 cores, and the hosts of the next two that were last most often took 1.7 and 2.2.
  That machine was named at tick 139, for a slow link, and at 615 for its processor. It never lost any of its share. The same build on the same machines was 1.2 s behind in the fourth run.
- **Without a fault, the new build is no faster than d4218dbd here.** It takes a third more memory while it is ahead.
- **A rebuild costs what there is to replay, and a late run has an old saved tick.** The table below has each. The reserve hid the fire's first, and the storm had none left.
- **A capped link is judged slowly.** The fire's was evicted after 8.7 s, and the storm's after 23.7, which is 14 s after the cap had ended.
  That rebuild was called off after 3.3 s because a later tick was saved, and began again.
- The new leader led within 0.75 s both times. The fire's next gap of 247 ms is against guarantee 25, since the reserve did not quite cover that.
- We did not find out why the fire's queries had so long a tail. No phase at the gateways had a p99 over 300 ms, so they probably queued in their clients, behind those that waited for a lost shard.

| rebuild, by a crew of 16 | ticks replayed | loading; replay; sealed ticks, ms |
| --- | --- | --- |
| `fire-2b`: destroyed | 40 | 94; 191; 93 |
| frozen | 97 | 94; 485; 259 |
| capped | 49 | 130; 375; 145 |
| `storm-2b`: destroyed | 166 | 1,571; 2,576; 859 |
| frozen | 91 | 715; 1,192; 645 |
| capped, the second attempt | 89 | 706; 889; 40 |

[Where the time goes](where-the-time-goes.md#eight-cores-again) has the phases of these runs.

## The hour

**A wildfire grew from 45 million cells to 2.14 billion in 36,000 ticks, and ended 0.03 s behind its schedule. Every tick's totals and digest equal `reference`'s.**
Memory, disks and etcd stayed small. The saved tick's age missed its target of 20 s in the last quarter, and 70 gaps were over 200 ms.

This is one run of 4a507770 with its defaults, the forecasters, an input each second and a forced move every 30 s. The scenario is `fire-2b` with `tick_s = 0.27` and `ticks = 36000`.
It began on five machines of 8 cores, beside three heads. We added two in minute 25, when the busiest step neared half of the period, and two in minute 51, after the reserve had run out.
Their hosts took 0.2 to 3.3 cores from each of the first five. No fault was imposed, and no bare lockstep was run. `reference` ran on a machine of its own, and we compared the two afterwards.

Each row has the highest of six minutes. A sum is of each machine's highest. Memory and disks were sampled every 5 s.

| to minute | billions of cells | machines | worst gap, ms; gaps over 200 | lag, s | saved tick's age, s | workers' memory: all; one, GiB | stores' disks: all; one, GiB | a member of etcd: database; disk; memory, MiB | a gateway; a coordinator; a store, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 0.16 | 5 | **226**; 1 | 0.1 | 9 | 4.3; 1.1 | 0.5; 0.2 | 2.4; 125; 84 | 100; 41; 57 |
| 12 | 0.30 | 5 | **302**; 3 | 0.6 | 11 | 5.2; 1.4 | 1.2; 0.4 | 2.5; 125; 92 | 104; 40; 68 |
| 18 | 0.46 | 5 | 173; 0 | 0.1 | 16 | 6.6; 1.5 | 1.8; 0.5 | 2.8; 125; 93 | 127; 43; 73 |
| 24 | 0.64 | 5 | **238**; 2 | 0.3 | 14 | 7.3; 1.9 | 2.4; 0.7 | 3.1; 125; 94 | 130; 44; 85 |
| 30 | 0.85 | 7 | 144; 0 | 0.1 | 15 | 9.5; 1.8 | 2.8; 0.7 | 3.4; 187; 102 | 130; 71; 92 |
| 36 | 1.08 | 7 | **239**; 1 | 0.2 | 9 | 9.9; 1.8 | 3.1; 0.6 | 3.6; 187; 102 | 129; 46; 84 |
| 42 | 1.33 | 7 | **470**; 6 | 0.7 | 18 | 11.1; 1.9 | 3.4; 0.6 | 3.7; 187; 105 | 136; 48; 89 |
| 48 | 1.57 | 7 | **1,501**; 19 | **2.3** | **27** | 12.8; 2.3 | 4.0; 0.7 | 4.0; 248; 105 | 147; 79; 94 |
| 54 | 1.85 | 9 | **333**; 26 | 0.5 | **39** | 15.1; 2.5 | 5.3; 1.0 | 4.0; 187; 106 | 154; 83; 108 |
| 60 | 2.14 | 9 | **350**; 12 | 0.4 | **35** | 15.7; 2.2 | 5.4; 1.1 | 4.5; 188; 113 | 153; 52; 96 |

- **Memory and disks follow the grid**, and grow more slowly than it does. At the end a cell took 8 bytes of memory and 2.7 of disk.
- **etcd's database grew by about 2 MiB in the hour**, with 3,579 inputs and nearly 34,000 epochs. So it is small, but an hour does not show that it levels off. Nor does it for the gateways' memory.
- The gap's p99 was 127 ms. Nothing rolled back, the leader never changed, and no machine was evicted. Both joins were made with no gap over 350 ms.
- **The worst gap came while the leader's host took 3.2 of its 4 cores.** The gateway said that the workers were waiting for the leader to seal a tick.
- The part of the leader's log that we kept, about half, has 21 rebuilds for workers that were only late. Each was called off within 0.2 s.
- Every input was acknowledged, and showed after 0.9 s at the median and 3.0 at worst. Of 3.5 million queries none failed, and no tick went back.
  **Their p99 was 3.5 s** (target 250 ms), and their median 28 ms, in a sample of a tenth. We did not trace that tail.
- `cores_needed` was empty in every status that we read, even when the reserve had run out and the status said that saving was far behind. We went by the reserve and the steps' times.
- Only the first two half-hourly checkpoints were kept for going back. Later ones were over [the default's limit](../docs/operating/snapshots.md#going-back), so a fire of this size needs `--keep-every`.

## The promises

**No tick or answer was wrong, and no saved tick or acknowledged input was lost**, in two runs of 095ea516, which has the last fixes. A model that wrote none of the product made them.

There were 150 one-core machines with a worker and a store each, and three heads. Forty discs grew from 25 million cells to 32 and 36 million. The options were the defaults, but for `--use-all-workers` and a forced move every 30 s.
The outside audit's clients recorded all that they sent and got, at three gateways: streams of ticks, statuses, tables, windows, saves, and inputs with keys, some sent twice at once and some again later. Half of the forecasters' load ran beside them.
The windows and inputs went to a row of forty small spots between the discs, so that one window crosses many owners. At the end each run was paused, and read back from tick 0 at every gateway.

| what was checked | one replica | two replicas |
| --- | --- | --- |
| ticks in the run | 2,291 | 1,440 |
| tick records: in order and once in each stream, with `reference --inputs`' totals and digest, and a ledger that adds up | 16,079 | 10,158 |
| replayed records: the same as before, and marked | 12 | 60 |
| windows: equal to those of the audit's own hotspot, at their tick, and never going back | 3,007 | 1,863 |
| tables: without a gap, and never changing | 989 | 668 |
| keys of inputs: in the log once; of them acknowledged, always with the one tick that the log has | 400; 397 | 283; 279 |
| statuses: no alarm, a saved tick that never falls, and a reason for each standstill | 4,508 | 3,119 |
| saves: of the latest tick | 40 | 31 |

Since the digests equal `reference`'s with that log, each input was applied once, at its tick. The seven keys that were never acknowledged were in the log too, which is allowed.

**Of the 32 checks that applied, 31 held. The other objected to our own requests.** It wants 200 or 503 for every window, and 138 got 400.
Every one of them asked for `reduce=max` over more than [2,097,152 patches](../docs/reference/limits-and-timeouts.md), so the refusals were right. The rehearsal's row had been too short to show that. We changed no check, and did not run again.
Each record was also falsified in 42 ways, and the checks caught all of them. No forgery fitted the check on the form of errors.

Each cell has the worst gap in seconds until the next fault, and an asterisk marks a rollback. These faults came from outside the machines. A power cut drops what was not synced.

| fault, in this order | one replica | two replicas |
| --- | --- | --- |
| none yet | 0.11 | 0.10 |
| a machine is destroyed | 0.11 | 0.11 |
| one is frozen for 5 s | 0.11 | 0.11 |
| one's outgoing traffic is lost for 8 s; with two replicas, only that to the heads | 0.11 | 0.10 |
| one loses power for 4 s | 0.11 | |
| one loses power, and comes back with an empty disk | **1.1** | 0.11 |
| the leader's is cut off for 8 s, but clients still reach its gateway | 0.13 | 0.15 |
| the next leader's loses power for 4 s; with two replicas, it comes back with an empty disk | 0.11 | 0.11 |
| a third head loses power, and comes back with an empty disk | 0.11 | |
| 16 machines are cut off for 12 s | **1.9** | **3.3**\* |
| all lose power for 5 s | **17**\* | **19**\* |

- With one replica, even the 16 were rebuilt with no rollback. With two, they held both replicas of seven shards, since no zones were named. After a single loss, protection was back within 4.5 s.
- About 10 s of each power cut's gap were the wait for the machines that had been destroyed.
- The load is light, and the clients' saves kept the saved tick a few seconds old. That is why the reserve hid most losses, which it [did not at full size](#on-400-cores).
- No forecaster's tick went back. 422 of their queries got 503, and 6,697 a refused connection. One save that was sent as the power failed got no answer in 70 s.
- **Not checked here:** `verify`, snapshots, exports, amendments, upgrades, old or damaged disks, memory limits, access, the wildfire, and crashes in the logs. No limit on a gap was demanded.
  The run with two replicas had 149 workers, since the first run had destroyed one.

## What was not done

No run was repeated, and none had two replicas at full size or 1,000 machines. The full-size runs and the hour lack the last changes to the planner and to the probes of links.
The three sets took 60, 77 and 29 core-hours.
