# The crew is chosen for speed, and idle workers join it

## The problem

On 50 machines of 8 cores, [a rebuild of `storm-2b` took 9.3 s](full-size-proofs.md#faults-at-full-size), for a target of 4. On one machine it took [1.12 s](rebuild-gap.md), for a target of 1.

## Where the 9.3 s went

This is one run. The phases come from the leader's log, one member's, and each machine's traffic and processor time, sampled once a second. So the end of loading is known only to half a second.

| phase | s | why |
| --- | --- | --- |
| until the rebuild began | 0.2 | |
| loading | 2.3 | One store sent 560 MB, through one link. The 96 windows cut about as many chunks, and a cut chunk is fetched twice. |
| the replay of 157 ticks | 4.2 | 27 ms a tick, for an even share of about 2 ms. The members used about one core of eight. |
| the hand-over | 2.0 | All of it went through the heir's link, beside an overdue checkpoint. |
| the heir's first ticks | 0.5 | |

**The crew was the worst that could be found.** It was chosen by free memory, and the balancer had given least to the machines whose hosts stole most. In the five seconds before the fault, 29 of the 50 lost under 0.3 cores.
The crew of 16 had all of the eight worst, which lost 1.8 to 3.2. Every replayed tick waited for the slowest member.
A crew of 13 on a quieter set of machines later took 9 ms a tick for a shard of the same size, with the old code. It loaded in 0.9 s and handed over in 0.8.

We had guessed that 33 idle machines meant that the crew was too small. A wider one would have waited for more stalls, to save 1 ms.

## What was changed

| change | what it gains by itself |
| --- | --- |
| Heartbeats say how much of a worker's stepping is preempted. Of those with ample memory, the least preempted make the crew. | Nothing with 16 survivors or fewer. At full size, a replayed tick took 8 ms for 27, on other machines. |
| All but each member's last window end where a chunk does. The last makes up the difference. | With an even load, 16 members fetch at most 116 chunks for 100, where it was 195. On one machine, loading went from 160, 196 and 171 ms to 150, 154 and 104. |
| The heirs, and as many other idle workers, fill up a crew of under 16. | On one machine, with a crew of 7 for 6, the replay went from 635, 661 and 625 ms to 553, 610 and 542. The hand-over went from 146, 133 and 135 to 96, 118 and 118. |
| Windows allow for the saved tiles of every replayed shard, and not only of the lost one. | In one rebuild on 15 machines, one member loaded 125 MB and the rest about 35, which cost 0.5 to 1 s. We infer that a drained shard was the cause. |
| A replay that is half way to a newly saved tick goes on. A slow machine whose rebuild was only called off is tried again. | At full size, a save had thrown 4.3 s of an attempt away. |

The second and third were measured together, each by its own phase.

At dbe3bd24, one run of `storm-2b` on 50 machines of 8 cores then had **a gap of 3.8 s**. That was 0.24 until the rebuild began, 0.53 for an attempt that gave way to a later save,
0.99 of loading, 0.64 for 80 ticks, and 1.19 for the hand-over. Without that save it would have had 177 ticks, and by arithmetic have taken 4.0 s.
A second run, at 25f4136e on slower machines, took **4.7 s**: 1.30 of loading, 1.55 for 106 ticks, and 1.34 for the hand-over. A machine that was then capped at 200 Mbit/s was evicted after 6.8 s,
and out after **11.9**, for a target of 5. The rebuild alone took 5.1.

### On one machine

These are all the runs of [the manual's command](../docs/performance.md#what-does-a-fault-cost) on 32 virtual AMD EPYC cores, in seconds. The first two rows ran in turn, and so did the rest.
Every paced tick was right. In the runs with a star, the host withheld 225 to 560 s of processor time, and in the others under 6.

| | killed; target 1 | frozen; target 1.3 |
| --- | --- | --- |
| `storm-120m` at 7f33610e: a crew of 6 | 1.15, 1.18, 1.12 | |
| dbe3bd24: a crew of 7 | 0.98, 1.07, 0.96 | |
| e5eac340: 8 after a kill, and 7 after a freeze | 0.86\*, 0.80, **1.19**\* | **2.20**\*, 1.16, 1.11 |
| `fire-125m` at e5eac340 | 0.38\*, 0.36, 0.63\* | 0.71\*, 0.54, 0.61 |

### On 300 one-core machines

A destroyed machine cost 8.6 s in one run, for a target of 2. Two causes were found and mended. With both it cost [2.3 s](a-thousand-machines.md#the-second-set-of-300), in one run on other machines.

| | s | cause | change |
| --- | --- | --- | --- |
| two attempts were called off | 1.7 | A worker was suspected only while another, which had answered its latest question, was waiting for it. All are asked again at once. | Only its own answer, or a new tick, clears a suspect. |
| loading | 4.0 | The shard had 45 MB, so its 96 windows were too small to end where chunks do. Each cost a whole chunk, about 380 MB in all, from one-core stores that were also repairing. | There are at most twice as many windows as chunks, but one for each member. That makes about 110 MB. |
| the replay of 123 ticks | 2.0 | 16 ms a tick, for an exchange among 16 on one core each. | None. This alone is the target, so that needs a younger saved tick. |
| the hand-over | 0.4 | | |

A run without faults there began 25 rebuilds on a wrong suspicion, and called most off within 0.1 s. What those cost the ticks is not known.

### The old tables

An idle worker has no log, and so no old tables. A survivor could have streamed them, but that is one more stream that can break. The leader keeps them in memory instead, and puts them in that worker's order.
A new leader lacks them until the next save, and then simply has a smaller crew.

Nothing else watches an idle worker closely. So if one does not answer in 160 ms, falls silent or fails, the next attempt has none.

- We first assumed that a restarted worker is sent the schedule in answer to its heartbeat. It is not while the roster's first worker is dead, and the simulated gap was 3.9 s. Every idle member is now sent it with each order.
- We first let only the heir and the restarted worker join. On one machine those are the same, and the spare stayed out.

## Not done

| option | judgement |
| --- | --- |
| The crew keeps its tiles | It would end the hand-over, and the need for a spare. It changes sealed tables. |
| Uploads wait during a rebuild, which voids their checkpoint anyway | Perhaps 0.5 s of the hand-over, and only when the checkpoint is overdue. The leader would have to tell that wait from a slow link's. |
| A worker's chunks go to several copysets | Loading would no longer be bound by one or two links. More sets of lost machines would lose a chunk. |
