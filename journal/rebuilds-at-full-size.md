# A rebuild at full size is bound by the stores' links, and by the size of its crew

## The problem

On 50 machines of 8 cores, five destroyed machines stopped `ridges-2b` for 6.8 s at 1.85 billion cells, where the aim is 3. One cost 0.26 to 0.46 s at half of that size.

| phase | s | what each machine's samples showed |
| --- | --- | --- |
| until all five were suspected | 0.73 | The tick stood at the first, so nobody waited for the other four. They were found when their heartbeats were missed. Four attempts began, three of them within 20 ms. |
| loading | 3.2 | A member received 400 to 1,200 MB, of which its chunks were under 100. The rest were the logs of all 87 ticks, sent at once and in the plain form. Every machine also sent 60 to 100 MB/s of a checkpoint that had lost five writers. The members used half a core. |
| the replay of 87 ticks | 3.0 | 34 ms a tick. The 16 members used 3 cores of 8, and the other 29 survivors none. Each member stepped up to five parts, one after another. |
| the ticks after it | | 200 to 270 ms for 3 s, since 16 workers held all five shards. |

We had guessed that the stores were slow to serve, or the chunks to unpack.

## The limit

| term, for five shards and 87 ticks | amount | least time |
| --- | --- | --- |
| loading: each shard lies on two stores, whose links carry about 300 MB/s | 1.1 GB, and a fifth more for chunks that two members need | 0.45 s |
| the logs: 7 MB for each shard and tick, into 45 links | 3 GB | 0.25 s, beside the replay |
| the replay: 0.33 s of a core for each shard and tick, on 360 cores | 144 s | 0.4 s |
| a lockstep on shared hosts: 5 to 8 ms a tick, as one shard's replay shows | | 0.4 to 0.7 s |

With 0.4 s to find the losses, that is about 1.9 s, of which the reserve hides 0.7. Each further 100 ticks cost about 1.1 s, or 0.8 for one shard.
**So one lost machine cannot cost under 1 s if more than about 120 ticks must be replayed.** That takes a younger checkpoint, and no crew helps.

## What was changed

| change | the term that it is for |
| --- | --- |
| A log keeps three ticks ahead of the replay, and beyond those at most 8 MiB. One member tells it how far the replay is. | The loading has the links. A member also needs no room for the whole log. |
| A member fetches from all the lost shards in turn. | All had begun with the same shard, so only its stores were sending. |
| The logs and the exchange have the tight form, as frames do, and all threads cut a log. | about two fifths of those bytes |
| Uploads wait for up to 4 s, or 1.5 s if their tick is saved, and not again within 10 s. | a quarter of each link |
| The crew starts from the checkpoint under way, if the replayed shards have stored their parts. | A save waits for its slowest part, and the usual one is stored long before. This spares one whole interval's ticks. |
| The crew has sqrt(cost / 0.25 ms) members, from 16 to 64. That is about 30 for one shard of this run, and all for five. | the replay, and the ticks after it |
| Windows follow the share of its time that a member is not preempted. | the slowest member |
| A member steps its parts at once, sends its small buffers with its marker, and unpacks a chunk only for the parts that it overlaps. | five idle cores of eight |
| A helper that does not answer its order is asked whether it is there. | the first 0.73 s |
| An attempt that is overtaken by a further loss is followed only after 30 ms without one. That doubles each time, for 1 s at most. | 45 losses had begun 16 attempts |

The 0.25 ms is a guess at what a member costs each other one. On 300 machines of one core, a crew of 16 took 16 ms a tick, with its work and its stalls. A larger crew for one shard would also fetch more chunks twice, from the same two stores.

## The first race gained nothing

Five losses still took 5.9 and 7.0 s, on a noisier set. All five were found within 40 ms of the first, and the logs and the uploads were out of the way. Two mistakes were left.

- **The crew was still 16.** Further members had to be preempted for under 30% of their time, and a third is usual where a tunnel takes the same cores. The bound is now 20 points above the median.
- **Loading still took 2.4 and 3.0 s**, five times as long as for one shard. The stores' samples showed them sending one after another. We had put all of the 3.2 s down to the logs.

One shard loads in 0.44 to 0.54 s, at the rate of its stores' links. Just after a save only one store has it, since the other copy was on the lost machine.

## The second race missed the aim too

It had a bad set of machines, whose warm-up ticks took twice as long as the first's. Each figure is one run.

| ms | the crew | loading | a replayed tick | the sealed ticks | the gap |
| --- | --- | --- | --- | --- | --- |
| five lost, before any change | 16 | 3,177 | 34 | over 1,000 | 6,834 |
| five lost, 95 ticks of 2.5 GB | 39 | **1,077** | **47** | 1,181 | **6,004** |
| one lost, 20 ticks | 29 | 938 | 14 | 201 | 953 |
| one lost, 18 ticks | 23 | 546 | 9 | 220 | 388 |

**The loading is mended, and the larger crew replayed no faster.** Its members used 1.3 cores of 8. Two causes are likely, and we have not told them apart.

- Every tick waits for the worst of 39 machines, and hosts took up to 3 cores from several.
- The uploads then waited only 1.5 s, and a checkpoint that had lost its writers had just begun. All through the replay most machines sent and received 100 to 200 MB/s, with busy disks, where one that had no upload carried 20 to 40. They now wait 4 s, which has not been raced.

So the limit above, which takes 5 to 8 ms for the lockstep, was not reached. No change was timed by itself on real machines. `rebuild_speed_test.cpp` shows that the crew, the pace of the logs, the search and the start do what they should.

## Not done

| option | judgement |
| --- | --- |
| The crew writes the lost shard's part of the checkpoint under way | That checkpoint is older than the rebuild, so another is due at once anyway. |
| A shard's chunks go to more stores | Loading would be quicker, and more sets of lost disks would lose a chunk. |
| Members wait only for those within reach | Embers that fly 14,000 cells reach all of them. Fires with a short reach already meet the aims. |
| The table changes before the sealed ticks are published (K23) | The log would have to hold ticks that are not due: see [the design](the-crew-keeps-it.md#the-design). It was not tried. |
