# The whole at full size

## The questions, written before the runs

One machine of 32 cores holds a sixteenth of the full size, and has no real network, so it cannot answer these.

1. Does `fire-2b` keep the pace on 64 worker cores, also when the weather changes? Does it survive a destroyed machine and a power cut with `init`'s defaults? This needs 8 machines of 8 cores, and one for `reference`.
2. On how few cores does `storm-2b` keep the pace with two replicas, and with one? What do the faults cost with replicas, with rebuilding and with a rollback? This needs 400 to 640 worker cores.
3. Do the guarantees hold, as clients see them, on 150 small machines that fail under load, and through a power cut after which a twentieth stay away? How many links has a machine?
4. Does a fire of 10 billion cells keep its schedule on 400 cores?
5. Asked after the runs on 50 machines of 8 cores, whose links were full while their cores were not: do the same cores keep the pace as machines of 4? If 400 do not, do 640?
6. Does the audit of 3 still hold on the finished source?

[Later runs](large-machines.md) followed up what these left open, and [the last ones](final-proofs.md) repeated them.

## How they were run

All runs were paced, with TLS, checkpoints, a forced move every 30 s, live inputs and the forecasters' load. **Every published tick was right**: a wildfire's totals and digest were `reference`'s, and `storm-2b`'s totals were the golden file's.
Times are from a client on a machine of its own. The machines are cloud VMs on shared hosts, whose tunnels use their cores. Except under default options, three more machines held etcd, the coordinators and the gateways.

```toml
scenario = "bench/fires/fire-2b.toml"
golden = "fire-2b.jsonl"  # from `tickgrid reference`
program = "build/bin/tickgrid"
tick_ms = 100
forecasters = true
gateways = 3
input_every_s = 1
env = {TICKGRID_TRACE_TICKS = 1}
init = ["--repartition-every", "30", "--workers-per-machine", "1"]

[[runs]]  # For two replicas: replicas = 2 and zones = 10.
```

The bare lockstep is unpaced, with about 10 ms of work and 16 KiB for each of 24 neighbours, or of 6 on the first set.

| set of worker machines | commit | the lockstep's mean; p99; worst tick, ms | cores stolen from the mean machine; from the worst |
| --- | --- | --- | --- |
| 8 of 8 cores | 0d436974 | 17; 32; 41 | 0.4 to 0.6; 2.4 |
| 50 of 8 | 50468a4b | 29; 53; 73 | 0.5 to 0.6; 2.5 |
| 160 of 4 | 94850ddf | 31; 75; 91 | 0.2; 2.0 |
| 160 of 1, for the audit | 5579dd93 | 47; 126; 196 | |
| 160 of 1, for its repeat | aafaf87a | 42; 94; 107 | |

## Without faults

The steps are means from tick 350 on. An unpaced run of 400 ticks warmed up each of the two large sets.

| | machines | gap p99; worst, ms | gaps over 200 ms | worst lag, s | oldest saved, s | mean; busiest step, ms | query p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fire-2b` | 8 of 8 | **135**; 167 | 0 | 0.11 | 13 | 22; 37 | 25; 167 |
| | | 126; **394** | **2** | 0.46 | 9 | 20; 31 | 18; 214 |
| | | 120; 136 | 0 | 0.07 | 11 | 20; 29 | 20; 148 |
| `fire-10b` | 50 of 8 | 162; **329** | **1** | 0.28 | 16 | 18; 43 | 28; 230 |
| `storm-2b`, one replica | 25 of 8 | 200; **282** | **9** | **3.5** | 32 | 47; 70 | 54; 314 |
| the same, cut off at tick 777 | 50 of 4 | 833; **941** | **230** | **70** | 48 | | 213; 46,851 |
| `storm-2b`, two replicas | 50 of 8 | 325; **1,952** | **13** | **9.8** | 43 | 46; 71 | 58; 4,353 |
| | 100 of 4 | 224; **790** | **25** | **26** | 33 | 54; 112 | 93; 902 |
| | 160 of 4 | 155; **214** | **1** | **3.1** | 31 | 33; 64 | 60; 294 |
| | 160 of 4 | 204; **439** | **9** | **8.1** | 33 | 34; 79 | 63; 382 |

One more run on 160 never began, through our mistake. It reused a cluster folder with the mark `begun`, and the cluster rightly halted. Use `repeats`, not `--only 2 2`.

- **The wildfire keeps its schedule.** The worst gap in the three ticks from a change of weather was 167 ms. `fire-2b` ran before the stepping became [quicker](wildfire-stalls.md).
  All three late gaps came at ticks 73 to 87, just before the first change, while tiles were moving and steps took about 30 ms or less. A worker waited 130 to 360 ms for one neighbour's messages. In `fire-2b` its machine was named as slow.
  We suspect that slices filled the link, but the traces cannot tell that from a stall of the tunnel. `reference` took 199 s and 15.5 GiB for `fire-10b`, on 24 cores.
- **Two replicas do not fit in 400 cores.** On machines of 8 they kept the schedule to tick 600, with no gap over 200 ms before tick 848. Then four machines were evicted within 6 s, as slow links or laggards,
  and the lag went from 2.5 s to 9.8. A late tick's messages were 158 ms under way, while only 3.6 of 8 cores were busy. Evicting machines when every link is busy seems to make things worse.
- **We guessed that twice as many links would mend that, and were wrong.** On 100 machines of 4 the messages took 14 ms, but the busiest step took 112, and the run fell further behind.
- **Even 640 cores fell behind**, where [128 machines of 5 at dea6388](runs-with-replicas.md#two-replicas) did not. In each run, two or three workers were last in over half of the late ticks.
  We ran no older build on these machines, so we could not tell a regression from a noisier set. [It was none](large-machines.md).

### Which machines

With the same cores and load, the busiest worker took 1.55 times the mean on machines of 8, and 2.06 times on machines of 4. That is 25 ms of each tick against 58.
It was 1.4 to 1.7 in `fire-2b` and on 25 machines of 8, and 1.9 to 2.3 on 160 of 4. `fire-10b` had 2.4 on machines of 8, with steps so short that it did not matter.
A host took up to two cores or more from a machine of either size, and the kernel, with the tunnel, another 0.6 to 1.1. That is a much larger part of 4. The two sizes were different sets of machines, with one run each.

### A slow machine that kept its load

On 50 machines of 4, one lost 1.0 to 1.6 cores to its host. It was named for a slow link, and given no checkpoints, but kept its whole share of the work.
The fire grew there to 121 million cells, three times the mean. From tick 600 the busiest step took 220 to 380 ms and the median about 50, and it was never relieved. Thirty queries got 503.
Our guess is that the small slices of a slow link (`Quarantine::size_slices`) let tiles leave more slowly than they grew. That has since been [reproduced and mended](who-holds-the-run-up.md#the-rule).

## Faults at full size

These are runs of `storm-2b`. Here `destroy` is [the series' own](../bench/README.md#faults-during-a-run): it stops the processes and drops their packets.

| two replicas on 160 of 4 | worst gap until the next fault, ms | no shard unprotected after, s |
| --- | --- | --- |
| first run: a machine is destroyed at tick 350 | 134 | **53** |
| a second at 450 | 160 | **42** |
| one is frozen for 5 s at 580 | **441** | 29 |
| the leader's is destroyed during a move, at 700 | 167 | 16 |
| second run: one's outgoing traffic is dropped for 10 s at 300 | 163 | **63** |
| one is capped at 200 Mbit/s for 12 s at 430 | 142 | **50** |
| a zone of 16 is cut off at 580 | **215** | **34** |

Nothing rolled back. The runs ended 3.1 and 8.7 s behind. The faults overlap, so the last column is not each shard's own time: the first shard that was mended took about 22 and 25 s.
The gap of 441 ms came as the frozen replica was dropped, within a second of another machine's eviction, and 1.5 s behind the schedule.

| one replica on 50 of 8 | rollback | rebuild |
| --- | --- | --- |
| a machine is destroyed at tick 480: the gap | **17.2 s** | **9.3 s** (target 4) |
| until it was noticed; ticks to replay | 2.4 s; about 100 | 0.2 s; 157 |
| one is capped at 200 Mbit/s at tick 700: until it was evicted | 6.1 s | 8.9 s, and rebuilt elsewhere after **22 s** (target 5) |
| the worst gap then; the time for the next 50 ticks | 6.9 s; 37 s | 8.9 s; 34 s |
| lag at the end | 49 s | 56 s |
| queries that got 503 | 651 | 398 |
| peak memory of the mean worker | 1,056 MiB | 2,610 MiB |

A save takes about 10 s at this size, so the saved tick is 10 to 20 s old, and either way must replay that much. So a rebuild needs quicker saves to reach 4 s.
A shard is about 300 MB, which takes 12 s at 200 Mbit/s even with no messages beside it. Both runs also evicted three or four machines that we had not touched.
These runs came before [the rebuild](rebuild.md) learnt to go round cut paths.

## The wildfire with default options

`fire-2b` ran on the 8 machines alone, with `init`'s defaults and the forced moves. The fault tests' recorder sent ignitions and firebreaks. One machine was really destroyed.
Then the other seven lost power, and with it their unsynced writes, and started again within 2 s. Nobody gave an order. The record passed all 20 of the checker's checks against `reference --inputs`.

| | first run | second |
| --- | --- | --- |
| cells at the end | 0.48 billion, since a live wind of 3 m/s replaced the forecast's | 2.0 billion, with no live wind |
| the destroyed machine: gap; cells then | 4.2 s; 0.46 billion | 13.2 s; 1.2 billion |
| the power cut: gap | 17.2 s | 25.0 s |
| inputs in the log, with none lost | 234 | 272 |
| `snapshot`, which `verify` found sound | 1,152 MiB in 11 s | 1,864 MiB in 14 s |

Of those 25 s, 10 were a wait for the machine that had been destroyed, and 13 the replay of 287 ticks. `reference --from` the first snapshot gave the last 31 ticks as from tick 0.
The forecasters ran in both, but left no figures: the script that was to end them waited on a stream that the power cut had left silent.

## The audit on 160 one-core machines

A model that wrote none of the product made it, with the fault tests' recorder and checker, and `--use-all-workers`. Forty discs grew from 41 to 64 million cells. Beside them, beyond the embers' reach, lay a row of forty small spots.
The windows and inputs went to that row, so the checker's own hotspot could give every window's truth. Digests were compared with `reference --inputs`.

**All 20 checks held in all six runs.** Each had about 1,650 ticks, 10,000 windows and 400 inputs. The checks cover [guarantees](../docs/guarantees.md) 1 to 4, 6 to 8, 10, 30 and 33, as far as a client can see them.
No status lacked a reason once a tick was 5 s overdue, and no forecaster's tick went back. Damaged or old disks, memory limits, upgrades and access were not provoked.

Each cell has the worst gap in seconds, at 5579dd93 and then at aafaf87a. An asterisk marks a rollback. The recorder is a busy Python process, which saw gaps of up to 0.21 s before any fault.

| fault, in this order | rollback | rebuild | two replicas |
| --- | --- | --- | --- |
| a machine is destroyed | 3.8\*; 4.5\* | 1.4; 3.9\* | 0.12; 0.16 |
| one is frozen for 5 s | 4.0\*; 3.8\* | 2.4; 3.9\* | 0.12; 0.15 |
| one's outgoing traffic is lost for 8 s | 4.0\*; 4.3\* | 1.6; 4.1\* | 0.13; 0.13 |
| one loses power for 4 s | 3.9\*; 3.3\* | 1.5; 4.1\* | 0.12; 0.15 |
| a coordinator's machine is cut off for 8 s | 0.30; 0.22 | 0.25; 0.60 | 0.14; 0.13 |
| the other's, which then leads, loses power for 4 s | 0.32; 0.28 | 0.24; 0.31 | 0.24; 0.12 |
| 16 machines, which with two replicas are a zone, are cut off for 12 s | 4.6\*; 4.4\* | 4.4\*; 4.7\* | 0.15; 0.19 |
| all lose power for 5 s, and 8 more machines never return | 17.7; 18.1 | 17.6; 19.3 | 19.0; 20.5 |

- **The repeat did not test rebuilding, through our mistake.** `--use-all-workers` keeps no spare. In the first run, a machine that was evicted for its processor happened to serve as the heir each time.
  In the repeat the only idle machine had a slow link, which rules it out. So rebuilding as it now is has not run on separate machines.
- **Guarantee 25 is not shown.** Five runs had gaps of 0.24 to 0.60 s within 6 s of losing the leader, though another led within 2 s. Nearly all came after the takeover, and we have no traces to tell whether it caused them.
- **Every cold start went on by itself**, from the saved tick. About 10 s of each gap was the wait for the missing workers.
- With two replicas, protection was back after 5 to 7 s, and after 8 and 17 s for the zone.
- **Links** were counted every 3 s in all three repeats. A worker's machine was linked to at most 81 others, against a limit of 128, and a head to 131, against 256. With `storm-2b` on 160 of 4, a worker's machine ended with at most 97.
