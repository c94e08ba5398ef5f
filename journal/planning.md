# Planning is a job

## The problem

A scenario with 5,000 lightning strikes in tick 2 froze each leader in turn for over half a minute. So did one thin ring that ignited just
after a resume. Until the first survey, the planner cut a segment out of the table for each separate run of igniting blocks. It then shed
one segment at a time, and compared all of them before each. All this ran on the thread that rewrites the head of the log, so the
standby took over, and began the same plan.

Ordinary plans ran on that thread too, and it is the one that publishes ticks. A plan for 400 workers takes about 17 ms.

## The quadratic cost

- **An ignition cuts at most 64 gaps out of one worker's ranges** (`join_close_runs`). A faster search alone would not have been enough,
  since each segment can become a row of the table, which goes into the log and to every worker. The gaps that are kept are those with
  the most known tiles, and then the widest. The price is that, before the first survey, unknown tiles between very many strikes may move.
- **A search that has a candidate compares at most 64 of a source's segments.** This covers the other way to own thousands: after a
  rollback, one imaginary worker owns the ranges of all the dead.

| processor time, and rows in the table | before | after |
| --- | --- | --- |
| 1,000 scattered tiles, 8 workers, no survey | 638 ms, 1,737 | 3 ms, 79 |
| 5,000 | 13,203 ms, 8,731 | 7 ms, 75 |
| a million | not tried | 750 ms, 73 |
| a million, 1,000 workers | not tried | 1,537 ms, 1,859 |
| a cut of 4,000 scattered ranges for the 500 workers that are left of 1,000 | 3,403 ms, 2,081 | 612 ms, 2,064 |

The fullest worker has as many tiles as before. Every trial of `balancer_bench` that is not named `large` prints the same figures as before, apart from the times.

## Taking it off the thread

The balancer is now two things. `Balancer` holds the history and makes plans, and only jobs call it. `MovePlan` holds the transfers and an
immutable forecast, and the leader takes each tick's slice from it.

| option | why not |
| --- | --- |
| a job decides each tick's moves, and the seal waits for it | The simplest, with the same decisions as before. But a slow plan would stop the ticks, or at least all moves |
| never wait for a plan | Our first version. A survey tends to arrive just before a seal, so most plans took effect a tick late. One tick takes the imbalance on `flash-100m` from 1.152 to 1.164, and four take it to 1.235 (`planning_ticks` in `balancer_bench`). The capped link's test failed for 3 seeds of 5 |
| **wait until the seal is overdue by a quarter of the lead, and then go on with the plan before** | Chosen. In a paced run that is one tick |

Sealing waits without limit in two cases, in which a worker could run out of memory:

- An ignition is larger than a twentieth of an average worker's tiles, or of the smallest worker's memory. Its keys are free to move only
  before they hold tiles. The job starts as soon as the entry before is drafted, so a paced run gives it a whole tick.
- An unpaced run is filling its memory, or has not had two surveys. It already took short steps then, for the same reason.

One job takes the ignitions of all the ticks that the next entry is likely to seal. With a job for each tick, a model that ignites in every
tick could have run at no more than 100 ticks a second.

A plan that comes late was made for an older table. It keeps the parts that their sources still own. What a target has received from the
plan before counts towards what the new one meant it to have, or the two together could overfill it (`MovePlan::catch_up`).

A new generation's load and table come from two more jobs (`TableCutter`).

## What it costs an unpaced run

The machine was busy with other work. Runs of `flash-100m` in turn differed by up to three times, so we ran both builds at once.

| single-threaded workers | runs | median time to finish, before and after | busiest worker over the mean |
| --- | --- | --- | --- |
| `flash-100m` on 8, both builds at once | 6 | 25.7 s, 26.0 s | 1.27, 1.29 |
| `flash-6m` on 4 | 5 | 3.05 s, 2.79 s | 1.26, 1.19 |
| a tiny grid with an ignition in each of 1,500 ticks, on 4 | 8 | 0.80 s, 0.86 s | 2.67, 2.74 |

## What is left on the leader's thread

| work | grows with |
| --- | --- |
| slicing a plan, applying a cutover, and copying the table for a job | the table's rows |
| choosing the workers for a tick, and publishing it | the workers |
| assembling, encoding and copying a manifest; telling stores what to keep; a worker's load order | the checkpoint's chunks, one for every 4 MiB |
| encoding an archive and the log's base image | the input log, which holds at most 16 MiB |

Slicing and applying the largest plan in the first table took 3.6 ms. We did not time the other rows.
All of it is linear, and all but the second is about something that the leader must write to etcd from that thread in any case.

## What the simulator found

Plans and cuts now take up to 12 s there. That changed every seed's story, and one of them showed a defect in uploads. After 1.5 s
without an answer, an overdue upload sent its whole window again, although the first copy was still queued. On a link of 1 MB/s the queue then grew
for ever. A store that is silent now gets one small part until it answers.
