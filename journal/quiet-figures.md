# What the reserve, forecasts and unpaced ticks cost on a quiet machine

[Computing ahead](two-cursors.md), [versions of the tiles](versions-of-tiles.md), [forecasts](forecasts.md) and [the cheaper unpaced tick](unpaced-cost.md) were built on a host that was
several times overloaded. Here they are timed on virtual machines that ran nothing else, though their hosts had other tenants. Each had 32 cores of an AMD EPYC of family 25, without AVX-512.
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

### A step with versions

This and all that follows is a6b3419c, on a second machine of the same kind. Its host was not quiet either. Our cores waited for it for 30, 308 and 90 core-seconds in the halves with a9d8fd78 and the `peer`,
and for 149, 190 and 199 in those with a6b3419c. Those took 100 to 140 s each, but for the first with a6b3419c, which took 425 with the forecasts.

    make test-build && ninja -C build versions_bench
    journal/quiet-figures.sh prepare versions

`versions_bench` steps two shards in turn, tick by tick, on 8 threads, so the host slows both alike. It checks each tick of one against the other. The two scenarios ran at once, beside a profiled fire on other cores.

| without queries, 7 versions | processor time of a step without versions, ms | with them, over that | target | tiles without and with them, MiB |
| --- | --- | --- | --- | --- |
| `storm-60m`, ticks 300 to 359 | 291, 335, 336 | **1.223, 1.188, 1.152** | 1.15 | 411; 3,289 |
| `fire-125m`, ticks 600 to 659 | 99, 112, 109 | **1.179, 1.159, 1.152** | 1.15 | 122; 558 |

The overloaded host had given 1.13 and 1.07, the second in earlier ticks. So both targets, which seemed met, are narrowly missed.

## Forecasts

`$TICKGRID_DATA` must hold `real_fires`. The `full` scenarios have gridded weather and crown fire, and here smoke too.

    journal/quiet-figures.sh prepare_forecasts 'forecast tubbs/fire --hours 12' 'forecast tubbs/full --hours 12'
    journal/quiet-figures.sh 'forecast camp/full --hours 36 --members 128'

| 12 hours of Tubbs beside its live run | seconds | core-seconds | target, s |
| --- | --- | --- | --- |
| `fire.toml` | 3.90, 3.89, 4.08 | 41, 44, 45 | 5 |
| `full.toml` | **5.83, 6.10, 7.11** | 31, 32, 35 | 5 |

Each forecast's last digest was that of `reference`. On four cores, the first case had taken 4.1 to 4.8 s and 5 core-seconds. So 32 cores gain it next to nothing, for eight times the processor time. We did not look for the cause.

128 members of Camp's 36 hours took 131 s and 3,486 core-seconds in one process, with their results, in one run. That is **27 core-seconds a member, twice the 13 that we had estimated** for idle cores.
By arithmetic, 1,000 members take **14 to 17 minutes on these 32 cores**, and five minutes needs at least 91. The one process took 1.21 times its processor time over the cores.

**The run on Dask, with a tenth of the workers killed, has no figure.** We had allowed 350 s for all the forecasts, going by that estimate, and the limit ended it before it was done.
So neither the target of 1.3 nor the equality of its files was checked here, and the members were compared with nothing. The script's own limit of 330 s for a part is too short for more members.

## Unpaced, against a9d8fd78 and the `peer`

    tools/install libp4est-dev libopenmpi-dev openmpi-bin linux-perf    # then build the peer as yard/peer
    ln -s $TICKGRID_DATA/santa_ana_ca examples/
    TICKGRID=$OLD/build/bin/tickgrid journal/quiet-figures.sh prepare
    journal/quiet-figures.sh prepare old_and_peer unpaced versions    # three times, with OLD exported

Hotspot had 4 workers of 6 threads, and the `peer` 24 ranks. It saved every 250 ticks of the storm and every 350 of `light-120m`. The fire had 4 workers of 2 threads, with all roles on 8 cores.
Every tick of every run was right.

| seconds to finish | `peer` | a9d8fd78 | a6b3419c | over a9d8fd78 | over the `peer` | target |
| --- | --- | --- | --- | --- | --- | --- |
| `storm-120m` | 33.6, 35.7, 35.8 | 26.4, 33.7, 28.4 | 24.4, 32.0, 32.9 | 0.93, 0.95, **1.16** | **0.73, 0.90, 0.92** | 0.65 |
| `light-120m` | 13.1, 13.6, 13.5 | 12.6, 22.0, 14.2 | 12.3, 17.7, 16.5 | 0.98, 0.80, **1.17** | **0.94, 1.30, 1.23** | 0.9 |
| `fire-125m` | | 13.2, 17.1, 15.2 | 10.9, 14.2, 15.4 | 0.83, 0.83, 1.01 | | |

| | a9d8fd78 | a6b3419c | target |
| --- | --- | --- | --- |
| a step of `storm-120m`, ms | 26.5, 30.4, 27.9 | 24.3, 29.6, **30.3** | no longer |
| of `light-120m` | 16.8, 22.0, 17.0 | 16.5, 19.2, **17.9** | no longer |
| of `fire-125m` | 11.4, 14.6, 13.1 | 9.7, 12.3, 13.1 | no longer |
| etcd's processor seconds in `fire-125m` | 8.8, 11.6, 10.4 | 4.3, 6.1, 7.1 | |
| the saved tick's greatest age in `storm-120m`, s | 7.2, 8.5, 7.6 | 9.0, 9.1, 9.4 | |
| in `light-120m` | 7.1, 8.9, 7.7 | 8.9, 9.1, 9.1 | |
| core-seconds outside the fire's model, idle ones included | | **58, 76, 82** | 40 |
| µs for a burnt cell of `windy`, second and third round | 21, 21 | **25, 28** | 14 |

**No run meets a target against the `peer`.** But the runs of one build differ by up to three quarters, and the ratio of the builds follows the host's waits: the new one lost in the round in which it waited twice as long as the old.
So these runs show no change between the builds for hotspot, either way. The `peer`'s times varied by under 7%. etcd's saving shows in every round, and so does an older saved tick.

The core-seconds are 8 times the time to finish of a separate run under `perf`, less the samples in the model: 13.0, 16.1 and 16.8 s, less 47, 52 and 53. `versions_bench` ran beside it, and those samples include the first 30 ticks.

`windy` is `reference` on one core beside the fire, with its start-up, over 78,060 burnt cells. The first round took 3.7 s in both builds, and eight times the memory, presumably to import the landscape.
The digests were equal. The new build was slower in both other rounds, 1.99 and 2.19 s against 1.64, where [two builds on one core](unpaced-cost.md#what-each-change-to-the-runtime-gained) had given 0.95. Two short runs on this host do not settle that.
