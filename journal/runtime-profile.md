# Where the runtime's time goes, and cheaper coarse windows

## The problem

After [the cheaper steps](step-cost.md) and [checkpoints](checkpoint-cost.md), the targets for processor time, checkpoints and query rates were still missed. **They still are.**
Two small changes came of the profiles below. Neither touches hotspot's step, the transport or checkpoints, so any difference from earlier figures in those rows is not their doing.

## The profile

`perf record -e cpu-clock` ran over 200 paced ticks of `peak-2b`'s plateau, scaled to 20 million cells, on 3 workers of 2 threads, with TLS and three checkpoints.
That is one run, on an overloaded machine with AVX-512. So small a fire overstates etcd, and the overload overstates waking.

| | share of all roles |
| --- | --- |
| hotspot's step; three quarters of it are the loops of the rounds, which [may not be touched](hotspot-kernel.md) | 34% |
| etcd | 17% |
| the grid: posting, sorting and delivering messages | 12% |
| the kernel: waking threads; new pages; sockets, files and the rest | 6%; 3%; 9% |
| hashes; copies; `malloc`; AES-GCM | 4%; 2%; 2%; 2% |
| everything else | 9% |

Hashing once, copying less and allocating less can so gain a few percent together. Under 500 different windows a second, the dearest function of a query was in the workers, and not in the gateway:
`copy_samples` had 910 samples, where the gateway's cipher had 271 and its joining of rows 210.

## What each change gained

Microseconds of one thread to capture 256 x 256 samples, at 300 random places in 200 MiB of full tiles with two fields. The programs ran in turn, three times, and their answers had the same checksums.

| | every cell | every 16th |
| --- | --- | --- |
| before | 205, 227, 192 | 2,942, 3,317, 3,114 |
| alone: prefetch a block's samples | 212, 209, 221 | 2,580, 2,573, 2,812 |
| alone: count the bits of a full row once | 237, 196, 204 | 3,022, 2,893, 2,817 |
| alone: write rows without first listing their cells | 164, 153, 135 | 3,289, 3,453, 3,176 |
| all three | 156, 159, 137 | 2,258, 2,322, 1,968 |
| before, in a second series | 195, 262, 202 | 3,202, 3,700, 3,479 |
| **kept:** all three, and the prefetch reads the tile's mask | 138, 149, 165 | 1,637, 1,703, 1,934 |

Windows of 64 x 64 take about 22 µs either way. **The gateway serves no more different windows for it**: 4,400 to 5,000 a second, where afe22a3 served 4,800 to 5,200 on another machine.

Life ran 500 generations of a random soup in `reference`. These are processor seconds, with reading the pattern. The digests were the same, and the last population is Golly's.

| | 1,024 x 1,024 | 3,240 x 3,240 |
| --- | --- | --- |
| before | 0.20, 0.18, 0.24 | 2.24, 2.38, 2.19 |
| **kept:** `look_ahead()`, since a fifth of the time went in waiting for each tile's cells | 0.24, 0.19, 0.20 | 1.96, 1.87, 1.87 |
| also a ragged tile's edges four rows at a time (f82e2622, on the branch `cost-edges`); too close to the noise to keep | 0.23, 0.20, 0.18 | 1.91, 1.87, 1.81 |
| `bgolly` 3.3 | 0.15, 0.15, 0.11 | 1.59, 1.65, 1.27 |

So Life is still slower than Golly on one thread. It is an example, and keeps a byte for each cell.

## The runs

e4f188b0 ran on virtual machines with 32 AMD EPYC cores of family 25, one for each table. The first two had no AVX-512; on the third we did not look. Every tick had the right totals.
The last two hosts were busy: in one run, the cores together waited up to 405 s for theirs.

    bench/query_rates.py scenarios/storm-120m.toml mix@1000 point@40000 mix@20000 different@6000 --seconds 4 --from-tick 280

| in turn | 897f3e2 | e4f188b0 | target |
| --- | --- | --- | --- |
| 1,000 of the mix: median wait, ms | 66, 67, 66 | 2.6, 3.1, 2.8 | 5 |
| and p99 | 125, 128, 127 | 42, 45, 42 | 80 |
| points a second | 30,254, 26,756, 27,072 | **39,971, 39,813, 39,417** | 40,000 |
| the mix | 8,905, 7,409, 8,332 | **18,285, 18,863, 16,678** | 20,000 |
| of its 80,000, failed | 13,755, 12,358, 11,823 | 4,119, 1,985, 7,398 | |
| all different | 3,166, 2,851, 2,904 | **5,018, 4,741, 4,404** | 6,000 |
| of their 24,000, failed | 494, 614, 631 | 432, 421, 866 | |
| worst gap, ms | 114, 120, 176 | 135, 132, 124 | 200 |
| a checkpoint, processor seconds for each GB | 8.8, 9.9, 8.8 | **8.2, 8.2, 9.2** | 3 |

The client does not say why a query failed; under such overload they have been refusals. The last row is by [the earlier method](checkpoint-cost.md), over 240 ticks, with the runs that do and do not save side by side.
It includes packing, and the first checkpoint's page faults. One pair on the machine with AVX-512, with the profile's fire, gave 4.5.

    bench/measure.py scenarios/storm-120m.toml --workers 4 --threads 6 --ticks 720

| paced, in turn; processor seconds for 720 of the 900 ticks | 897f3e2 | e4f188b0 |
| --- | --- | --- |
| all roles: 0.83, 0.93 and 0.92 by pairs, and 0.89 by sums; the target is 0.65 | 605, 541, 627 | **501, 502, 577** |
| workers | 511, 459, 540 | 429, 436, 502 |
| stores | 55, 50, 49 | 42, 39, 44 |
| etcd | 34, 30, 33 | 26, 24, 27 |
| checkpoints | 13, 13, 11 | 13, 13, 13 |
| worst gap, ms | 126, 111, 151 | 113, 175, 131 |

Unpaced, the same workers took turns with the `peer` on 24 ranks, which made as many checkpoints, of two copies each. 897f3e2 did not run here.

| seconds | tickgrid | `peer` | ratio of the medians | target |
| --- | --- | --- | --- | --- |
| `storm-120m` | 36.2, 31.3, 29.8 | 47.0, 37.5, 38.1 | **0.82** | 0.5 |
| `valleys-120m` | 23.2, 18.3, 16.8 | 21.7, 21.3, 19.7 | **0.86** | 0.5 |
| `light-120m` | 16.6, 19.0, 16.1 | 16.4, 13.8, 16.2 | **1.02** | 0.9 |

## Why each is missed

- **Processor time.** The target is 384 s, and the workers alone take 456 on average, mostly in their steps. Stores and etcd that cost nothing would give 0.78. The rest must come from the step outside its rounds,
  where no function of the grid has 2% of the profile.
- **Storm and valleys against the `peer`.** Storm steps 75 billion cells. At 32 rounds, and the 0.08 to 0.14 ns that a round takes with AVX2 on the profile's machine, the rounds alone need 8 to 14 s on 24 cores, of the 19 s that the target allows.
  That is an estimate. In the profile the rounds are only half of stepping, with its messages and digests. Valleys was not profiled.
- **Light** reads and writes 900 GB of cells, at 54 GB/s, and the `peer` is as quick. [Memory is the bound](step-cost.md#wrong-guesses) for both.
- **Checkpoints.** The stores take about 5 of the 8.2 s for each GB, and [the faster cipher](checkpoint-cost.md) needs AVX-512. Sockets and files were 2.9 by themselves in that earlier profile.
- **Queries.** Points are served almost as fast as they are offered; a higher offer was not tried. The mix takes 12 cores at the gateway, beside 24 stepping threads and the client, so the machine is full.
  With different windows the gateway takes only 5.4 cores. We guessed that capturing was the bound, and halving it showed no gain. The time that owners give to windows in each tick, and their loops' sending, are the next suspects.

## What was not built

| option | why not |
| --- | --- |
| A checkpoint's first copy without TLS and TCP | There was no time to test a change of the transport for races. It is still the largest step, at about 1.1 s for each GB, or about 2% of paced storm |
| Fewer bytes in frames, moves and checkpoints | That matters most on one-core machines, but it changes what is sent and stored |
| Deleting `CellList` | No bundled model uses it, but 897f3e2 released it in `geometry.hpp`, so users' models may |
