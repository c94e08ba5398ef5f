# Why two replicas fell behind on 640 cores

## The questions, written before the runs

1. Is it the source or the machines that made two replicas [fall behind on 640 cores](full-size-proofs.md#without-faults)? Where does a save's time go, and a rebuild's, and what follows the loss of the leader?
   One machine has no tunnels to fill. `storm-600m` on 24 machines of 8 cores gives each the load of `storm-2b` on 80. Commit 1759953 stands in for dea6388, which is not in the repository.
2. Asked once that set had held the pace: do 80 such machines hold it too, with faults, and how long does the quicker rebuild take on 50?
3. Do the mends that followed cure the one busy pair, shorten the saves, and get a capped machine out within 5 s?

The runs were made [as before](full-size-proofs.md#how-they-were-run), each set after one unpaced run to warm it up. Every tick was right, and nothing rolled back. Steps are means from tick 350 on.

## The machines

The bare lockstep's mean, p99 and worst tick were 19, 30 and 36 ms on the 24, and 27, 49 and 55 on the 80. Disks wrote 1.7 to 3.7 GB/s.
With all 24 sending at once over plain TCP, a link carried 240 to 520 MB/s, and the worst one 134. A round trip on another connection mostly took 2 ms beside 200 MB/s, and 3 to 29 ms on a full link, with single ones of 260.

## It was no regression

These are single runs of `storm-600m`.

| | machines | commit | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | a save's median; worst, s | evicted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two replicas | 24 | 7f33610e | 114; 137 | 0.09 | 27; 39 | 5.3; 11.4 | 2 |
| with three faults | 24 | 7f33610e | 115; 152 | 0.08 | 29; 40 | 4.3; 7.5 | 1 |
| `--use-all-workers` | 24 | 1759953 | 174; **211** | **2.3** | 33; 61 | 3.8; 12.9 | 1 |
| | 24 | 7f33610e | 119; 198 | 0.15 | 27; 38 | 6.0; 12.9 | 1 |
| | 16 | 1759953 | 113; 155 | 0.11 | 44; 55 | 6.0; 18.6 | 0 |
| | 16 | 7f33610e | 112; 131 | 0.08 | 37; 47 | 5.8; 9.4 | 1 |
| one replica | 12 | ca4ffaee | 135; 158 | 0.14 | 28; 38 | 4.0; 6.9 | 0 |
| | 12 | 7f33610e | 148; **204** | 0.31 | 28; 39 | 4.5; 10.7 | 0 |
| | 8 | 7f33610e | 155; 199 | 0.38 | 42; 54 | 7.1; 13.0 | 0 |
| | 8 | ca4ffaee | 558; **1,429** | **17** | 45; 68 | 3.5; 19.2 | 0 |

- **On the same machines the newer source did no worse than the older**, in 0.85 of the processor time. We put the earlier miss down to machines of 4 cores, and to the size: the more machines, the worse the worst one.
- The three faults cost no late tick. A destroyed machine gave a worst gap of 115 ms and 16 s without protection, a frozen one 120 ms and 19 s, and the leader's, destroyed during a move, 112 ms.
- **A save waits for links, not for processors or disks.** With one replica a machine sent about 200 MB/s, of which over half was checkpoints, while half of its cores were idle.
  Commit ca4ffaee lets uploads use more of each tick. In its run on 8, a host took 3.5 cores from one machine, so that run compares nothing.
- Machines were evicted for slow links in runs with no late tick. One was the slowest in the test of the links, but two had been as fast as any.

## At full size

| `storm-2b` | machines | commit | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | oldest saved, s |
| --- | --- | --- | --- | --- | --- | --- |
| two replicas | 80 | 40c45a52 | 130; **214** | **1.8** | 29; 63 | 31 |
| with four faults | 80 | 40c45a52 | 135; **215** | 0.21 | 31; 52 | 32 |

**One pair was the whole miss in the first.** From tick 550 it stepped for 70 to 100 ms, three times the median, and shed only 8 MiB a tick. One of its machines had been named for a slow link.
In the second, a destroyed machine gave 140 ms, a capped one 131, a zone 215 and a frozen one 138. Protection was back after 29, 14 and 19 s, and the run ended 7 s after the freeze.

| one replica, rebuilding | commit | gap, s | where it went |
| --- | --- | --- | --- |
| `storm-600m` on 15; one is destroyed | 7f33610e | 2.8 | 0.3 s to notice, and 2.3 to load and replay 74 ticks |
| then one is capped at 200 Mbit/s | 7f33610e | 4.6 | it was evicted after 4.7 s, and rebuilt elsewhere after **10.5 s** |
| `storm-2b` on 50, to tick 560; one is destroyed | dbe3bd24 | 3.8 | 0.2 to notice, 0.5 on an attempt that a save overtook, 1.0 to load, 0.6 to replay 80 ticks, and 1.2 to hand over |

## On older processors

The second set of 80 had an older generation of processors (AMD family 25), and hosts that took 0.6 cores from the mean machine and up to 4.6 from the worst. Its lockstep took 27, 56 and 77 ms, so the lockstep hardly tells the sets apart.

| `storm-2b` | machines | commit | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | oldest saved, s | evicted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two replicas | 80 | 25f4136e | 157; **178** | **4.8** | 44; 74 | 34 | 0 |
| | 80 | dbe3bd24 | 188; **1,706** | **9.7** | 47; 79 | 39 | 7 |
| one is destroyed, then a zone is cut off | 80 | 25f4136e | 214; **291** | **15** | 47; 89 | 32 | 0 |
| one replica; one is destroyed, then one is capped; cut off at tick 731 | 50 | 25f4136e | 965; 4,726 | **30** | 40; 82 | 36 | 1 |

- **We first suspected the new stepping code, since a step took 1.5 times as long.** The older commit, run last on the same machines, cleared it. Two sets of the same nominal size cannot be compared.
- Protection was back after 15 s, and after 24 s for the zone.
- The destroyed machine was rebuilt with a gap of **4.7 s**. The capped one was evicted after 6.8 s, and rebuilt elsewhere after **11.9 s**.
- Machines that lost about half of their cores were only named. In the two runs with faults, one such machine finished last in 39% and 27% of the late ticks.
