# Old against new

**Against d4218dbd, a lost worker no longer stops the ticks, and queries have a shorter tail. That costs four times the workers' memory and a fifth more processor time. Unpaced runs have become slower.**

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

A mistake of ours: the script gave each fault the worst gap that begins before the next fault. Without a reserve, that includes the next fault's own. So these runs do not tell d4218dbd's kill from its freeze.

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

The new build lost all twelve pairs, though hotspot's losses are within the spread of one build's runs. Its saved tick was also older in hotspot: up to 9.1 s, against 7.1 to 7.6.
Both fires burnt 6,540,443 cells. With their smoke they had 119.7 and 119.8 million.
The stepping threads worked for 77 to 86% of the new build's time to finish. So twice the `peer`'s speed would need faster steps, and not only a leaner runtime.
