# The finished source at full size

## The questions, written before the runs

One machine of 32 cores cannot answer these, for [the same reasons as before](full-size-proofs.md).

1. Does `storm-2b` with two replicas keep the pace on 80 machines of 8 cores, twice without faults, and through each of seven faults? How soon is protection back? Do 50 suffice?
2. Does one replica keep it on 25 of them? What do a destroyed and a capped machine cost with rebuilding, on 50?
3. Does `fire-2b`, with `init`'s new defaults, survive a destroyed machine and a power cut?
4. Do the guarantees hold, as clients see them, on 160 one-core machines that fail under load, now with spares to rebuild on?
5. Asked after the runs for 1, in which overdue checkpoints held up ticks: does saving every 30 s cure that? Does an older commit do better on the same machines?
6. Asked after the run on 25 had fallen far behind: is it rebuilding that costs so much there?

## How they were run

All but the audit are runs of 4fdc69b8 on one set of machines (AMD family 26), made [as before](full-size-proofs.md#how-they-were-run). **Every published tick was right, and in those runs only the power cut caused a rollback.**
The last runs' hosts were noisier: the bare lockstep's mean, p99 and worst tick were 30, 58 and 70 ms at the start, and 35, 138 and 181 after 26 minutes. The hosts took 0.3 to 0.5 cores from the mean machine, and up to 4 from the worst.
Four runs were skipped through a mistake in our script, and made afterwards.

## Two replicas

These are all the runs of `storm-2b`, in order. The targets are no gap over 150 ms without faults, and none over 200 with them. Steps are means from tick 350 on.

| on 80 machines, unless it says otherwise | gap p99; worst, ms | gaps over 200 ms | worst lag, s | oldest saved, s | mean; busiest step, ms | query p50; p99, ms | evicted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults | 232; **299** | 16 | **9.4** | 41 | 30; 60 | 43; 1,152 | 3 |
| no faults | 147; **174** | 0 | 0.27 | 28 | 29; 50 | 27; 170 | 0 |
| faults A | 148; **287** | 1 | 0.63 | 29 | 30; 53 | 35; 242 | 0 |
| faults B | 147; **229** | 1 | 0.44 | 29 | 29; 53 | 35; 228 | 0 |
| faults C | 196; **353** | 8 | **4.8** | 40 | 33; 61 | 54; 778 | 2 |
| no faults, on 50 | 208; **310** | 11 | **13.5** | 36 | 47; 81 | 72; 330 | 2 |
| `--checkpoint-every 30`, no faults | 117; 137 | 0 | 0.09 | 47 | 28; 48 | 21; 124 | 0 |
| dbe3bd24, no faults | 232; **1,258** | 11 | **5.7** | 34 | 31; 56 | 35; 3,136 | 4 |
| a3ae355d, faults C | 278; **421** | 29 | **7.8** | 35 | 34; 64 | 63; 2,287 | 4 |
| `--checkpoint-every 30`, no faults | 153; **200** | 1 | **3.6** | 61 | 29; 63 | 47; 308 | 2 |
| the same, faults A | 160; **295** | 2 | 0.96 | 59 | 29; 53 | 43; 295 | 0 |
| the same, faults B | 153; 184 | 0 | 0.47 | 59 | 29; 50 | 40; 261 | 0 |
| the same, faults C | 153; 172 | 0 | 0.66 | 59 | 33; 57 | 42; 249 | 2 |

Each cell below has the worst gap from that fault until the next, in ms, and the seconds until no shard was unprotected (target 30).

| fault | saving every 5 s | every 30 s |
| --- | --- | --- |
| A: a machine is destroyed at tick 280 | 169; 15 | 142; 14 |
| a second at 580 | **287**; 23 | **295**; 26 |
| B: one is frozen for 5 s at 280 | 156; 12 | 180; 17 |
| one's outgoing traffic is dropped for 10 s at 560 | **229**; 8 | 184; 23 |
| the leader's is destroyed during a move, at 820 | 143 | 143 |
| C: one is capped at 200 Mbit/s for 12 s at 280 | 171; **over 30** | 172; 18 |
| a zone of 8 is cut off at 580 | **353**; **30.5** | 166; 18 |

- **The hard part is the second fire**, which grows from 40 to 720 million cells between ticks 540 and 720. In the first run, two pairs there reached three times the median step, and one worker sent 28 MiB a tick, which nearly fills its link.
  That cost 3 s. Their overdue checkpoints then held up the ticks, which cost the rest. The second fault of each run falls into this stretch.
- **Saving every 30 s helps, but is no cure.** Its five runs had 3 gaps over 200 ms, against 26, and the same pattern came back in one. The two kinds did not take turns, and the hosts grew noisier meanwhile.
- Commit a3ae355d, in which a replica with a partner does not wait for its checkpoint, showed no gain, and was left out.
- The capped machine's shard was still unprotected when the zone was cut off, 30 s later. We do not know why. Three other caps were mended in 14 to 24 s.
- One machine of the zone was really lost in the last run, by the cloud's doing or for a reason that we could not see.

## One replica

| | machines | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | a save's median; worst, s | a worker's peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `fire-2b` | 8, of which one is spare | 119; 132 | 0.07 | 19; 26 | 2.1; 4.4 | 1,058 |
| `storm-2b` | 25 | 592; **912** | **56** | 55; 89 | 16; 25 | 4,210 |
| with `--recovery rollback` | the same 25 | 299; **376** | **20** | 48; 69 | 15; 17 | 1,770 |
| 7f33610e, which rolls back | the same 25 | 1,496; **3,356** | **52** | 53; 85 | 8; 17 | 1,972 |
| `storm-2b` | another 25 | 332; **603** | **22** | 55; 78 | 13; 17 | 4,413 |
| with `--recovery rollback` | those | 447; **524** | **31** | 50; 74 | 13; 19 | 1,788 |
| `storm-2b`, with the two faults below | 50 | 328; 3,952 | 15 | 29; 49 | 6; 15 | 2,962 |

- **`storm-2b` does not fit in 200 cores**, though under half of them were busy. At the peak, saves are overdue there, and hold up the ticks.
- Rebuilding made the mean step 10 to 15% longer, of which the spare explains 4, and took 2.4 times the memory. It fell further behind on one set and less far on the other.
- **A machine that was destroyed at tick 480 cost 3.95 s** (target 4): 0.2 to notice, 0.7 to load, 0.9 to replay 146 ticks, 1.8 to hand over, and 0.3 for the first tick. [Two earlier runs](large-machines.md#at-full-size) had 3.8 and **4.7**.
- One that was capped at 200 Mbit/s at tick 780 was evicted after 3.0 s, and rebuilt elsewhere after **8.3 s** (target 5). The worst gap was 3.6 s. No query failed.
- The queries' p99 in `fire-2b` was **371 ms** (target 250).

## The wildfire with default options

This repeats [the earlier trial](full-size-proofs.md#the-wildfire-with-default-options) on 8 machines, whose lockstep took 15, 25 and 31 ms. The record passed all 20 checks against `reference --inputs`, to tick 869 and 1.9 billion cells.

| | |
| --- | --- |
| the worst gap before any fault | 0.17 s |
| a machine is really destroyed, at 0.93 billion cells | 1.6 s, with no rollback |
| the other seven lose power for 2 s, at 1.5 billion | 16.6 s, of which 10 were a wait for the eighth |
| inputs in the log, with none lost | 228 |
| `snapshot`, which `verify` found sound and `reference --from` continued | 1,780 MiB in 10 s |
| the forecasters' queries | 81,965 answered; 2,232 failed, nearly all as refused connections or with 503; no tick went back |

## The audit

This repeats [the earlier audit](full-size-proofs.md#the-audit-on-160-one-core-machines) at 279c0b50, on 160 to 162 one-core machines (AMD family 25), whose lockstep took 36, 93 and 144 ms. A model that wrote none of the product made it.
One fix of three lines, b1195d90, came after it. The run that rebuilds had no `--use-all-workers`, so that it kept spares. Its discs had 640 rounds in place of 16, which put all the other machines to work.

**All 20 checks held in all three runs.** Each had over 1,600 ticks, 7,900 windows and 400 inputs. No status lacked a reason once a tick was 5 s overdue, and no forecaster's tick went back.
Each cell has the worst gap in seconds, and an asterisk marks a rollback.

| fault, in this order | rollback | rebuild | two replicas |
| --- | --- | --- | --- |
| none yet | **0.73** | 0.20 | 0.12 |
| a machine is destroyed | 3.9\* | **2.1** | 0.14 |
| one is frozen for 5 s | 3.6\* | 0.77 | 0.13 |
| one's outgoing traffic is lost for 8 s | 3.7\* | 1.3 | 0.12 |
| one loses power for 4 s | 3.1\* | 1.5 | 0.11 |
| a coordinator's machine is cut off for 8 s | **0.35** | **0.23** | 0.11 |
| the other's, which then leads, loses power for 4 s | **0.23** | **0.36** | 0.12 |
| 16 machines, which with two replicas are a zone, are cut off for 12 s | 4.1\* | 5.9\* | 0.14 |
| all lose power for 5 s, and 8 more machines never return | 18.5\* | 19.4\* | 19.7\* |

- **Each single loss was rebuilt with no rollback.** Sixteen at once are more than there were spares.
- With two replicas, protection was back within 6 s each time.
- **Guarantee 25 held with two replicas, and is not shown with one.** Of three takeovers there, two had a gap of 0.22 and 0.35 s within a second of the new leader's start. The other late gaps came 9 s after one, or as a standby was cut off.
- The gap of 0.73 s came at tick 63, about when the first checkpoint began. We have no trace of it.
- A worker's machine was linked to at most 90 others, and a head to 122.
