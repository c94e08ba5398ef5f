# What the reserve, forecasts and unpaced ticks cost on a quiet machine

[Computing ahead](two-cursors.md), [versions of the tiles](versions-of-tiles.md), [forecasts](forecasts.md) and [the cheaper unpaced tick](unpaced-cost.md) were built on a host that was
several times overloaded. Here they are timed on a virtual machine that ran nothing else. It had 32 cores of an AMD EPYC of family 25, without AVX-512.
[quiet-figures.sh](quiet-figures.sh) has every command. A cell with three figures gives the three runs in their order. Misses are bold.

## Computing ahead

This is c41dcc04, with `--lead 0` and with the default lead in turn. All 18 runs had the right totals in all 900 ticks, with no rollback. No query failed or went back, and every input showed.

    make build
    journal/quiet-figures.sh prepare no_lead ahead no_lead ahead no_lead ahead

The machine's own host was busy at first. In the three rounds, each half of which took 190 s, our cores waited for it for 406, 457 and 27 core-seconds without a lead, and for 258, 48 and 4 with one.
So the third round is the quiet one, and the first two flatter the lead. To save time, the freezes without a lead had 16 cores, and the two fires ran beside them on 8 each. The other runs were alone.

### Freezes

`bench/freezes.py` runs `storm-60m` on 6 workers of 2 threads, with two gateways, the forecasters and an input every 0.37 s. It freezes one process for 500 ms every 5 s, and each kind twice.

| ms | `--lead 0` | the default | target |
| --- | --- | --- | --- |
| worst gap | 547, 547, 550 | 104, 104, 102 | 110 |
| gap, p99 | 111, 123, 111 | 101, 101, 101 | |
| worst whole gap | 547, 547, 550 | 618, 604, 607 | |
| least reserve | -485, -496, -496 | 122, 152, 151 | |
| worst input delay before the first freeze | 916, 931, 916 | 903, **915, 915** | 910 |
| worst input delay under the freezes | 1,332, 1,302, 1,317 | **1,179, 1,221, 1,247** | 910 |
| a query's median | 3.1, 6.1, 3.3 | 2.5, 2.3, 2.1 | 2.5 |
| its p99, with the freezes | 220, 208, 199 | 50, 49, 41 | |
| its worst | 570, 512, 512 | 533, 554, 553 | |

| the worst of six freezes of | gap, `--lead 0` | gap, the default | input delay, `--lead 0` | input delay, the default |
| --- | --- | --- | --- | --- |
| a worker | 550 | 104 | 1,332 | **914** |
| the leader | 117 | 102 | 1,247 | **1,247** |
| etcd's leader | 135 | 104 | 997 | **1,072** |
| a store | 132 | 101 | 947 | **920** |
| a gateway | 550 (the next worker's freeze) | 102 | 1,332 (the same) | **1,068** |

The reserve hides every freeze from the stream of ticks. It does not hide them from an input that must pass through the frozen leader, etcd or gateway, nor from a query of a frozen worker's tiles.
A freeze's figures run until the next freeze, so the first of the gateway's shares the gap that the worker's then caused. Without a lead, the gateway's second freeze gave 135 ms at worst, and an input delay of 1,062.

### With no fault

`storm-120m` ran on 6 workers of 4 threads, with the forecasters and the same inputs. A step is the mean worker's working time in the mean tick. Memory is the peak of the workers' sum.

| `storm-120m` | `--lead 0` | the default | ratio in each round | target |
| --- | --- | --- | --- | --- |
| worst gap, ms | 597, 136, 119 | **121**, 104, 107 | | 110 |
| worst whole gap | 598, 136, 119 | 184, 143, 142 | | |
| least reserve | -560, -88, -66 | 553, 584, 608 | | |
| worst input delay | 1,343, 934, 921 | **916, 915**, 909 | | 910 |
| a query's median | 12.4, 5.5, 2.8 | **3.2**, 2.4, 2.1 | | 2.5 |
| its p99 | 159, 68, 49 | **29**, 17, 13 | | 20 |
| a step, ms | 40.0, 35.3, 28.6 | 40.4, 36.5, 34.8 | 1.01, 1.03, 1.22 | 1.25 |
| the workers' processor seconds | 727, 719, 651 | 839, 795, 763 | 1.15, 1.10, 1.17 | |
| their memory, MiB | 3,755, 3,658, 3,027 | 10,166, 9,965, 10,199 | 2.7, 2.7, 3.4 | 3.7 |
| the saved tick's greatest age, s | 9.8, 9.2, 9.0 | 8.6, 8.5, 8.5 | | |

The first round, in which the host took the most, has the misses of the gap and the queries. The input delay's target is a9d8fd78's 0.91 s, and the runs without a lead exceed it by more than those with one.
Under the freezes, `storm-60m`'s workers took 5,292, 5,282 and 5,383 MiB, which is 3.5, 2.7 and 3.5 times as much as without a lead.

`fire-125m` ran on 4 workers of 2 threads, with and without a lead at the same time. It had no queries, since the forecasters' load knows only hotspot. So the wildfire's step with queries is not measured.

| `fire-125m` | `--lead 0` | the default | ratio in each round | target |
| --- | --- | --- | --- | --- |
| worst gap, ms | 140, 173, 131 | 106, **114**, 104 | | 110 |
| worst whole gap | 140, 169, 130 | 126, 181, 143 | | |
| least reserve | -61, -196, -50 | 630, 501, 624 | | |
| a step, ms | 15.4, 22.4, 17.1 | 19.2, 22.6, 18.6 | **1.24**, 1.01, 1.09 | 1.15 |
| the workers' processor seconds | 94, 112, 99 | 114, 121, 109 | 1.22, 1.09, 1.11 | |
| their memory, MiB | 608, 703, 612 | 1,265, 1,332, 1,271 | **2.08**, 1.89, **2.08** | 2 |
