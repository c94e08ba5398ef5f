# The finished source on one machine

These are all the runs behind [the manual's](../docs/performance.md) figures for one machine. It has the commands.

## In turn with 897f3e2

4fdc69b8 took turns with the last release on 32 virtual AMD EPYC cores of family 25, without AVX-512. The newer scripts drove both. Every tick of every run, the `peer`'s too, had the golden totals.
The cores together waited 384 s for their host during the first runs of 897f3e2, which have a star, and 4 to 25 s during each other set.

| paced `storm-120m`, 720 ticks | 897f3e2 | 4fdc69b8 |
| --- | --- | --- |
| processor seconds of all roles | 621\*, 524, 541 | **464, 450, 520** |
| workers | 525, 449, 463 | 401, 401, 448 |
| stores | 53, 46, 47 | 29, 23, 34 |
| etcd | 38, 26, 28 | 29, 24, 33 |
| checkpoints | 12, 13, 13 | 13, 13, 13 |
| worst gap, ms | 161, 111, 111 | 112, 110, 113 |
| the workers' peak memory, MiB | 2450, 2448, 2422 | 2426, 2464, 2461 |

By pairs that is 0.75\*, 0.86 and 0.96, for a target of 0.65. [The model alone takes two thirds](step-roofline.md#where-the-rest-goes) of what is left. etcd shows no gain at all.

| unpaced, seconds | 897f3e2 | 4fdc69b8 | `peer` | checkpoints of 897f3e2; of the other two |
| --- | --- | --- | --- | --- |
| `storm-120m` | 36.2\*, 26.7, 30.7 | 24.7, 23.0, 26.5 | 32.0, 27.0, 34.8 | 5, 4, 5; 4, 4, 4 |
| `valleys-120m` | 17.2\*, 15.6, 18.0 | 14.1, 12.0, 14.5 | 15.6, 14.5, 15.5 | 2, 2, 2; 2, 1, 2 |
| `light-120m` | 20.1\*, 13.8, 16.6 | 11.4, 11.6, 10.9 | 11.4, 10.2, 10.7 | 2, 2, 2; 1, 1, 1 |

The `peer` ran on 24 ranks, with `--checkpoint-every` set to the ticks over tickgrid's checkpoints. **That was a mistake in its favour**: its last save came after its last totals, and so was not timed.
One save of `storm-120m` held it up for at most 1.1 s.

| queries | 897f3e2 | 4fdc69b8 | target |
| --- | --- | --- | --- |
| 1,000 of the mix: median wait, ms | 70\*, 66, 67 | 2.0, 2.2, 2.7 | 5 |
| and p99 | 153, 128, 130 | 36, 40, 43 | 80 |
| points served each second, of 44,000 | 18,594, 29,435, 23,866 | 43,986, 43,399, **37,215** | 40,000 |
| the mix, of 21,000 | 9,343, 9,102, 7,925 | 20,325, **19,986**, **18,621** | 20,000 |
| of its 84,000, failed | 13,157, 13,352, 10,646 | 1,037, 1,634, 6,956 | |
| all different, of 7,000 | 3,311, 3,308, 2,795 | 6,871, 6,791, 6,686 | 6,000 |
| of their 28,000, failed | 1,084, 563, 817 | 109, 313, 764 | |
| worst gap, ms | 137, 127, 124 | 125, 122, 145 | 200 |

The load's client checks each answer's status and length, and that its tick does not go back. It does not read the cells, nor say why a query failed.

## In turn with 3d33922

a1e99fae, which differs from 4fdc69b8 only in how it recovers, ran all the rest on a second such machine. Each commit used its own `bench/measure.py` on `flash-100m`, and every tick had the golden totals.
3d33922 had `--workers 24`, and a1e99fae `--workers 4 --threads 6`. The host withheld 325 s in the run with a star, and at most 34 s in any other.

| | 3d33922 | a1e99fae |
| --- | --- | --- |
| `--tick-ms 0`: time to finish, s | 39.1\*, 22.6, 22.8 | 14.9, 14.2, 14.1 |
| checkpoints | 7, 4, 4 | 2, 2, 2 |
| processor seconds of all roles | 516, 445, 436 | 435, 430, 428 |
| `--ticks 250`, with 4 checkpoints: processor seconds | 180, 179, 180 | 145, 142, 142 |
| gap p99, ms | 132, 131, 128 | 110, 111, 107 |
| worst gap, ms | 144, 146, 139 | 111, 114, 108 |

`light-120m` ran again there, with the `peer`'s saves all within its time. Both saved twice. tickgrid took 13.3, 13.5 and 12.4 s, and the `peer` 15.0, 13.7 and 14.1. That is **0.94**, for a target of 0.9.

## Faults

| a rebuild's gap, s | killed; target 1 | frozen; target 1.3 | ticks since the saved one |
| --- | --- | --- | --- |
| `storm-120m` | 0.82, 0.79, 0.97 | 1.19, 1.12, 1.02 | 67 or 68 |
| `fire-125m` | 0.32, 0.32, 0.36 | 0.58, 0.59, 0.61 | 56 to 59 |

No tick was published twice. Each run's 197 to 206 paced ticks were right: storm's by the golden totals, and the fire's by `reference`'s totals and digests.

`bench/failover.py --forecasters` passed three times, with worst gaps of 113, 113 and 110 ms. No query failed, and their p99 was 55, 49 and 50 ms.
An input took at most 1.42 s to show, and 3.27 s while the leader was being replaced.

## Wildfires

These four ran side by side in `reference`, and each ended with the same digest all three times. 897f3e2 did not run again; [its runs](wildfire-stalls.md#the-runs) were on another machine.

| | processor seconds | MiB |
| --- | --- | --- |
| Santa Ana | 95, 103, 109 | 432, 426, 427 |
| `fire-125m` | 64, 71, 74 | 284, 282, 283 |
| `ordinary` | 7.4, 9.2, 9.3 | 39 |
| `ordinary-bare-300s` | 2.60, **3.24**, **3.20** | 38 or 39 |
