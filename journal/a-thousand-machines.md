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
