# Towards a thousand real machines

## The questions, written before the runs

One machine has no tunnels that take the cores, no cold links and no slow hosts. Links go cold only above 256 machines.

1. Do 300 one-core machines now hold `storm-600m` twice, within 1 s and a p99 of 170 ms? [Earlier](router.md#smaller-slices-and-subframes) they had 161, 181 and 169.7.
2. What do the loss of the leader, and a rebuild, cost on them?
3. If 1 holds: do 1,000 hold `storm-2b` under 1,000 queries a second, within 2 s and a p99 of 200 ms?
4. Asked after the first set: do 1 and 2 come out better once eviction and the rebuild are mended?

## The first set of 300

These are all the runs, in order, after an unpaced one to warm up: paced, with TLS and default options, and no queries. Three machines of 4 cores had etcd, the coordinators and the gateways.
Every tick was right, and nothing rolled back. The new source was 96172bb9 merged with ffa6a907. **Every run missed both targets.**

| | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | a save's median; worst, s | evicted | most links of a worker's machine |
| --- | --- | --- | --- | --- | --- | --- |
| the new source | **449**; 1,070 | **10.2** | 14; 70 | 3.3; 11.5 | 3 | 96 |
| again | **246**; 436 | **2.2** | 12; 59 | 3.6; 10.0 | 1 | 91 |
| with two faults, to tick 560 | 259; 8,616 | 12.5 | 14; 67 | 2.2; 12.3 | 1 | 92 |
| the bare lockstep, unpaced: 37 ms a tick | 121; 145 | | | | | 24 |
| 7f33610e | **273**; 1,310 | **3.2** | 13; 62 | 2.3; 4.8 | 19 | 101 |
| the new source, with `--recovery rollback` | **246**; 321 | **1.2** | 11; 55 | 3.4; 11.1 | 1 | 85 |
| the bare lockstep: 49 ms a tick | 166; 253 | | | | | 24 |

- **Most of the miss is these machines.** The older source did no better on them, and the lockstep's p99 was two to three times that of the earlier set.
- **In the first run one machine was never evicted**, though its host took 0.44 of its core and it finished last in a quarter of the late ticks. It was named at tick 200.
- A late tick's last step ran for 9 ms and was preempted for 43 to 57, as before. The new source sent 13% fewer bytes on the tick lane.
- Late ticks began about 25 rebuilds in the first run, most of which were called off within 0.1 s.
- **A destroyed machine cost 8.6 s**, against a target of 2. Its rebuild was called off twice, as if the worker had been heard. Then loading took 4.0 s, and the replay of 123 ticks 2.0.
- When the leader's machine was destroyed, the other led after 0.55 s, and no gap was over 154 ms for 2 s. Gaps of up to 441 ms followed, as they do here with no fault, so this run cannot judge [guarantee 25](../docs/guarantees.md).

## The second set of 300

These are all the runs of 13521409, which evicts a machine whose symptom lasts and has [the rebuild's two mends](rebuild-crew.md#on-300-one-core-machines). Every tick was right, and nothing rolled back.

| | gap p99; worst, ms | worst lag, s | mean; busiest step, ms | a save's median; worst, s | evicted | most links of a worker's machine |
| --- | --- | --- | --- | --- | --- | --- |
| first | **296**; 568 | **3.8** | 12; 59 | 2.1; 12.1 | 4 | 90 |
| second | **220**; 455 | 0.86 | 11; 51 | 2.6; 3.6 | 3 | 86 |
| with two faults, to tick 560 | 299; 2,333 | 2.8 | 12; 59 | 1.7; 7.5 | 1 | 85 |
| the bare lockstep: 39 ms a tick | 85; 127 | | | | | 24 |

- The first tick came within 2.8 s, the saved tick was at most 18 s old, and a head was linked to at most 112 machines.
- **A destroyed machine cost 2.3 s**: 0.3 to notice, 0.9 to load, 0.9 to replay 79 ticks and 0.2 to hand over.
- Two gaps of 214 and 213 ms came within 1.6 s of the leader's destruction, so guarantee 25 is still not shown on small machines.
- No older source ran on this set. So we cannot rule out that evicting 3 or 4 machines, where that one evicted about 20, costs some of the p99.

## What we did not do

**The answer to 1 is no, so we did not ask for 1,000 machines.** Each of them would have the same load, and the slowest of 1,000 is no better than the slowest of 300.
A machine's core is only 38% busy, but the tunnel takes it in bursts, and in each late tick some step of 9 ms waits over 40 ms for it. Machines with a second core are what we would try next.
