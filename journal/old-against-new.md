# Old against new

**Against d4218dbd, a lost worker no longer stops the ticks, and queries have a shorter tail. That costs four times the workers' memory and a fifth more processor time. Unpaced speed is about the same:
one machine found it slower, and [a second](#a-second-machine-with-3d33922) did not.**

The new build is 4a507770. The builds took turns, three times, on a virtual machine with 32 AMD EPYC cores and no AVX-512, which ran nothing else. Its cores waited for the host for 7 to 14 core-seconds
in each half of a round, and for 35 in the new build's last. [old-against-new.sh](old-against-new.sh) has the commands. The same client timed every build.
A cell gives the three runs in their order. **Every tick of every run was right**: hotspot's by the golden totals, and the fire's by its own build's `reference`. No query failed or went back, and every input showed.

    TICKGRID=$OLD/build/bin/tickgrid journal/old-against-new.sh prepare calm faults 'faults --recovery rebuild' unpaced
    PEER=yard/peer journal/old-against-new.sh prepare calm faults unpaced peers

## Paced, without faults

`storm-120m` ran on 8 workers of 3 threads, with the forecasters and an input every 0.37 s. The `peer` had 24 ranks and neither load. All saved every 5 s.

| | `peer` | d4218dbd | 4a507770 |
| --- | --- | --- | --- |
| worst gap, ms | 966, 975, 997 | 116, 111, 113 | 106, 103, 104 |
| gap p99 | 751, 759, 854 | 108, 108, 108 | 102, 102, 102 |
| gaps over 200 ms | 15, 15, 15 | 0, 0, 0 | 0, 0, 0 |
| worst lag, ms | | 60, 55, 46 | 6, 4, 5 |
| worst whole gap, ms | | | 194, 173, 158 |
| least reserve, ms | | | 541, 575, 576 |
| a query's median, ms | | 3.0, 2.7, 2.4 | 2.3, 2.0, 2.1 |
| its p99 | | 51, 50, 49 | 17, 13, 15 |
| worst input delay, ms | | 918, 922, 920 | 911, 907, 912 |
| oldest saved tick, s | | 7.1, 7.3, 7.1 | 7.2, 7.1, 7.4 |
| processor seconds of all roles | 803, 840, 907 | 864, 829, 798 | 1,106, 953, 1,004 |
| the workers' peak memory, MiB | 3,062, 3,018, 3,028 | 2,812, 2,801, 2,820 | 11,505, 11,412, 11,266 |

So on a quiet machine the new defaults gain 9 ms of the worst gap, and two thirds of the queries' p99. They cost 1.28, 1.15 and 1.26 times the processor time, and 4.1 times the memory.
Inputs and the saved tick lose nothing. Ticks become whole less evenly than before, and the reserve hides that.

## A killed worker, and then a frozen one

The same runs, but the fullest worker is killed at tick 500, and the fullest is frozen for good at tick 720. Each figure covers both faults.

| | d4218dbd, which rolls back | d4218dbd, `--recovery rebuild` | 4a507770, which rebuilds |
| --- | --- | --- | --- |
| worst gap, ms | 4,410, 4,470, 4,523 | 1,191, 993, 1,066 | 151, 112, 199 |
| after the kill; after the freeze | | | 151; 112, 112; 104, 164; 199 |
| gaps over 200 ms | 2, 2, 2 | 2, 2, 2 | 0, 0, 0 |
| worst whole gap, ms | | | 781, 696, 816 |
| least reserve, ms | | | -53, -13, -97 |
| the queries' p99, ms | 3,982, 4,058, 4,115 | 718, 574, 613 | 154, 15, 17 |
| the worst query | 4,671, 4,768, 4,826 | 1,213, 1,050, 1,083 | 960, 911, 1,018 |
| worst input delay, ms | 5,001, 5,094, 5,151 | 1,951, 1,736, 1,798 | 1,458, 1,470, 1,515 |
| oldest saved tick, s | 13.2, 13.1, 14.3 | 9.9, 9.3, 9.5 | 10.7, 10.5, 10.6 |
| processor seconds of all roles | 887, 855, 879 | 833, 777, 839 | 1,067, 960, 980 |
| the workers' peak memory, MiB | 3,193, 3,241, 3,199 | 5,013, 4,773, 4,970 | 13,182, 13,171, 13,167 |

**Most of the gain over the old rebuild is the reserve's.** The rebuild itself went only from about 1.07 s to 0.78, as the whole gap shows. Every run spent all of its reserve, so a slightly larger shard would miss 200 ms.
A query of the lost shard still waits for a second. The workers have gained 9.7 GiB, of which rebuilding alone took 1.7 in d4218dbd.

A mistake of ours: the script gave each fault the worst gap that begins before the next fault. Without a reserve, that includes the next fault's own. So these runs do not tell d4218dbd's kill from its freeze. The script now takes the ten seconds after a fault.

## Unpaced

tickgrid had 4 workers of 6 threads. The `peer` saved every 250, 350 and 450 ticks of the three scenarios, which is about as often.

| | | `peer` | d4218dbd | 4a507770 | new over old |
| --- | --- | --- | --- | --- | --- |
| `storm-120m` | seconds | 30.9, 31.2, 32.7 | 25.3, 23.8, 25.4 | 26.6, 24.2, 27.6 | 1.05, 1.02, 1.09 |
| | processor seconds | 702, 709, 744 | 716, 682, 726 | 746, 693, 767 | |
| | MiB | 2,786, 2,957, 2,797 | 2,611, 2,630, 2,602 | 4,498, 4,492, 4,282 | |
| `light-120m` | seconds | 13.1, 12.0, 13.5 | 12.5, 12.0, 13.7 | 15.0, 12.2, 14.5 | 1.20, 1.02, 1.06 |
| | processor seconds | 319, 288, 326 | 389, 372, 425 | 456, 373, 436 | |
| | MiB | 2,154, 2,226, 2,142 | 2,432, 2,440, 2,452 | 4,702, 5,311, 4,881 | |
| `valleys-120m` | seconds | 17.8, 16.6, 16.6 | 12.9, 13.3, 15.7 | 14.5, 13.7, 16.0 | 1.12, 1.03, 1.02 |
| | processor seconds | 411, 382, 382 | 380, 385, 454 | 419, 399, 455 | |
| | MiB | 2,503, 2,572, 2,652 | 2,553, 2,593, 2,646 | 4,239, 4,561, 4,409 | |
| `fire-125m` | seconds | | 3.91, 3.30, 4.20 | 4.44, 3.98, 4.69 | 1.14, 1.21, 1.12 |
| | processor seconds | | 129, 122, 141 | 134, 121, 142 | |
| | MiB | | 659, 661, 670 | 898, 822, 891 | |

The new build lost all twelve pairs, and we took it to be slower. The second machine did not bear that out. Its saved tick was also older in hotspot: up to 9.1 s, against 7.1 to 7.6.
Both fires burnt 6,540,443 cells. With their smoke they had 119.7 and 119.8 million.
The stepping threads worked for 77 to 86% of the new build's time to finish. So twice the `peer`'s speed would need faster steps, and not only a leaner runtime.

## A second machine, with 3d33922

This was another machine of the same kind, and the new build is 45324f51. Every tick was right again, and no query failed or went back.
The cores waited for the host for 175 and 192 core-seconds in the halves of the first round, and for 5 to 19 in the others.

    FIRST=$FIRST journal/old-against-new.sh first
    TICKGRID=$OLD/build/bin/tickgrid journal/old-against-new.sh prepare killed 'killed --recovery rebuild' unpaced
    journal/old-against-new.sh prepare calm faults unpaced 'unpaced --recovery rollback'

3d33922 is the first whole version. It had 24 workers of one thread, and its own client. That strikes the middle worker and not the fullest, and each fault had a run of its own.

| paced `storm-120m` | 3d33922 | the new build |
| --- | --- | --- |
| no fault: worst gap, ms | 144, 137, 136 | 104, 104, 103 |
| a query's median, ms | 59, 59, 58 | 2.2, 1.9, 2.0 |
| its p99 | 124, 123, 119 | 16, 13, 13 |
| worst input delay, ms | 713, 706, 710 | 910, 905, 907 |
| oldest saved tick, s | 9.0, 8.9, 8.2 | 7.3, 7.0, 7.1 |
| processor seconds of all roles | 905, 878, 865 | 1,007, 938, 960 |
| the workers' peak memory, MiB | 2,902, 2,902, 2,894 | 10,974, 11,437, 11,269 |
| frozen at tick 720: worst gap, ms | 7,881, 8,342, 8,059 | 149, 191, 129 |
| worst input delay then, ms | 8,430, 8,924, 8,521 | 910, 930, 905 |
| oldest saved tick in that run, s | 20.7, 17.4, 17.2 | 10.9, 10.5, 10.5 |

| killed at tick 500 | 3d33922 | d4218dbd | d4218dbd, `--recovery rebuild` | the new build |
| --- | --- | --- | --- | --- |
| worst gap, ms | 3,181, 3,093, 3,117 | 2,648, 2,250, 2,362 | 936, 895, 1,038 | 107, 120, 132 |
| worst input delay, ms | 3,565, 3,433, 3,618 | 3,324, 2,906, 3,013 | 1,548, 1,512, 1,735 | 1,408, 1,282, 1,481 |

So the 4.4 s of d4218dbd above were its freeze's. Since 3d33922, **an input has come to show 0.2 s later**, and the workers take 3.9 times the memory. All roles take a tenth more processor time.

| unpaced, s | 3d33922 | d4218dbd | the new build | with `--recovery rollback` | new over d4218dbd |
| --- | --- | --- | --- | --- | --- |
| `storm-120m` | 41.5, 39.6, 39.3 | 28.4, 23.7, 24.0 | 26.3, 22.9, 24.3 | 24.3, 23.0, 23.1 | 0.93, 0.97, 1.01 |
| `light-120m` | 20.2, 20.6, 18.9 | 13.7, 12.7, 12.2 | 13.4, 11.6, 12.0 | 12.3, 11.7, 11.6 | 0.98, 0.92, 0.99 |
| `valleys-120m` | 23.9, 23.5, 23.4 | 15.7, 14.0, 13.8 | 14.5, 13.2, 14.2 | 15.0, 12.2, 13.2 | 0.92, 0.94, 1.03 |
| `fire-125m` | | 4.37, 3.56, 3.77 | 4.11, 3.69, 3.94 | 4.23, 3.45, 3.87 | 0.94, 1.04, 1.05 |
| the storm's processor seconds | 733, 726, 728 | 774, 679, 689 | 728, 657, 694 | 690, 662, 665 | |
| its workers' MiB | 2,959, 2,920, 2,916 | 2,661, 2,639, 2,622 | 4,403, 4,888, 4,694 | 2,670, 2,743, 2,703 | |
| its oldest saved tick, s | 8.0, 7.9, 8.2 | 7.3, 7.1, 7.2 | 9.2, 9.1, 9.0 | 9.0, 9.1, 9.1 | |

The new build takes about 0.6 of 3d33922's time. Against d4218dbd it won eight of these twelve pairs, often with one save fewer. Over both machines the ratio runs from 0.92 to 1.21, so we cannot tell the two apart in hotspot.
The fire lost five pairs of six. An unpaced run's extra memory is all for rebuilding, and its older saved tick is not.

## Whether d4218dbd's runs and programs still work

No loss was seen. The last two rows were settled later, as below. The folders were made by d4218dbd, and opened by 4a507770, under both `up` and `node`.

| what | result |
| --- | --- |
| `life`: finished, ended by SIGTERM, killed, paused, and halted for lack of stores or a quorum | All ten went on, and equalled `reference`. Their snapshots verified. |
| hotspot and the wildfire, halted in the same way | All four went on, with the saved ticks' totals and digests as published. |
| the commands of its guides to getting started and to snapshots, and `ensemble` | All ran. No command has lost an option. |
| the example in its Python README, with its own client and with today's | Both ran. |
| its example model | It is unchanged, and `test_deploy.py` builds and checks it. |
| the twelve endings of hotspot and the wildfire that `tests/frozen/format-11` lacks | **Not settled.** The machine was overloaded: three folders were cut short as they were packed, and one `verify` got no answer from etcd. The rest has no recorded result. |
| a run that had halted for memory | **Not settled.** It verified, passed the upgrade's check and had its saved tick. Then the trial's own 70 s ran out. |

On a quieter host, the last build (095ea516) then opened the remaining hotspot and wildfire folders of d4218dbd, and went on from them and their snapshots.
They had been finished, stopped, paused, terminated or killed, under `up` or `node`, and one had halted for memory. All 25 checks passed.
