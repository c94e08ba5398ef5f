# What a tick costs a one-core machine beside its step

**Problem.** On 300 one-core machines a step ran for 10 ms, and [the network took 33](router.md#the-critical-path). We knew the packets and bytes, but not what they were for, nor which of them grow up to 1,000 machines.

**Method.** A throwaway patch counted every message that a process gave to a link, by its kind and its way. 256 `node`s ran on one busy host, with TLS, checkpoints, constant moves and a tick every second.
A worker had 48 tiles, which threw as many embers as 2 million cells of `storm-2b`. **There is one run of 15 s before and one after.** Processor times followed the host's load, and showed nothing.

| of one machine, in a second | before | after | change |
| --- | --- | --- | --- |
| TCP's keep-alive probes, each with an answer | 55 | 3 | Each greeting started five. Routers notice a loss by themselves, so their links get none. 1,000 machines have 2.5 times as many links |
| all packets | 372 | 293 | |
| KB of frames, with those passed on | 778 | 693 | Embers are nearly all of it, and most are carried twice. In a subframe one takes 6.25 bytes in place of 8 (`src/grid/messages/tight.hpp`). The second run shipped more tiles |
| schedule updates that the busiest store passes on | 19.4 | 3.4 | The tree ignored the seats. Its branches are now whole groups, and it has no second way down |
| reports that a store passes on, mean | 0.63 | 0.19 | The same. Stores yield to workers, so each such hop could delay a tick's publishing |

At 1,000 machines a head of the tree had 21 children, two thirds of them behind hubs. It now has at most 17, of which 15 are in its own group.

## What would have shown only at 1,000

These were found by reading and by arithmetic. Each has a test, but no gain of its own was measured on real machines.

- **Shortcuts would have run out.** One counted for 111 s after its last use, which is longer than the storm. Among 300 real machines a worker's machine had about 41, and some had all that were allowed.
  Among 1,000 a worker is allowed 32, so its later slices would all have gone through hubs. With three quarters in use, both ends now close the one that has been idle longest, if that is 3 s.
- **A group that lacks a place** was sent that place's markers through a hub, at four times the packets. If the machine was only out of use, as a slow one is, it was that hub.
  Such a pair now gets a shortcut after eight markers, up to 16 for a worker.
- **The first spare of a group to join** was the forwarder for all its 130 neighbours. With one replica, spares now join in whole groups.
- **The leader sent every spare every entry**: 28 MB for each checkpoint's order with 700 spares. The spares of one aggregator now share a copy.
  In the simulator 41 spares got 246 updates from 62 copies. We had expected a sixteenth, but spares fall behind at different heartbeats.

## On a simulated cold network

Each row is one seed, and each was stopped before its test had ended. The first lacks the shortcuts to forwarders and the joining in groups, and took 38 minutes of processor time.

| machines | first tick | worst gap from tick 31, ms | most links of a worker's machine; of a central one |
| --- | --- | --- | --- |
| 1,000, to tick 81 | 21.7 s, on 936 workers | 120 | 102; 144 |
| 420, to tick 131 | 11.8 s, on 393 | 131 | 73; 31 |
| the same, with the old tree | 11.8 s, on 393 | 114 | 77; 31 |

So the simulator shows no gain from the new tree. An early router [began on 1,000 after 11.9 s](router.md#in-the-simulator). We do not know what took the other ten seconds, and did not run 7f33610e.

## On 300 real machines

These ran `storm-600m` to its end on one set of one-core machines, with every tick right. The later build has other changes too, above all to checkpoints and evictions.
**All missed the p99 of 170 ms.** The bare lockstep's own p99 was 121 ms before them, and 166 after.

| | gap p99; worst, ms | worst lag, s | packets that a machine sends in 100 ms, from 30 to 85 s | MB of a worker's tick lane; passed on |
| --- | --- | --- | --- | --- |
| 7f33610e | 273; 1,310 | 3.2 | 130 | 554; 21 |
| with these changes; a starved machine was never evicted | 449; 1,070 | 10 | 92, in fewer ticks | 492; 12 |
| again | 246; 436 | 2.2 | 101 | 480; 12 |
| again, with `--recovery rollback` | 246; 321 | 1.2 | 109 | 483; 11 |

A starved machine holds its group up as a forwarder even when it has hardly any tiles, so only its eviction helps.
After a coordinator's machine was destroyed, each store that was linked to it dropped over 100 parcels a second. We take those for the heartbeats and probes that everybody goes on sending it. That is not mended.

## Not done

| option | would save | why not |
| --- | --- | --- |
| larger parts of checkpoints | They averaged 33 KB on one host, with four packets each | On real machines, with full-sized checkpoints, they average 90 KB |
| one connection for both directions | up to a quarter of the frames' packets | It changes every link, and an acknowledgement can wait only 20 ms before it looks like a stall |
| sorting embers, and sending the differences of their places | another eighth of their bytes | A sort would cost about as much |
| fewer aggregators | Stalls had split 16 into over 50, each with its batches. The simulator's 256 machines keep about 20 | It also spreads their load |
| polling links later | a few wake-ups in a tick | [It gained nothing](router.md#the-critical-path) on real machines |

**A thin margin.** `AFrozenMachineReceivesLittleFromRouters` draws its victim at random, among 100 machines whose last group has four. It fails if that victim still passes on, or is sent, markers through hubs.
One of six other seeds failed it before these changes, and one of two after. It was how we found the second item above.
