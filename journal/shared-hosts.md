# Balancing on machines that share their hosts

**The problem.** On 50 machines of 8 cores, the longest step of a tick was 2.1 to 2.4 times the median. That machine had no more work than the others,
but its host took half of its time, and it kept its work. Meanwhile `ridges-2b` shipped three times its state, over half of it to make regions compact.

## The bench

`balancer_bench large-shared-ridges coarsen=2 budget_ns=0`, and likewise `-storm`, `-peak` and `-valleys`. **Every tick here is simulated.**

Each machine's host takes a share that is drawn afresh about every 100 ticks, in stalls of 3 ms, and some machines are worse throughout. That is fitted by eye to the stolen time of a noisy set.
A shipped byte costs both ends 12 ns of processor time, and any byte on the wire 1.5 ns of waiting, which the host stretches too. In real traces a shipped MiB added 1 ms to its source's step and 1 ms to its loop.
A neighbour costs nothing in the bench, which flatters the first change. It has no saves. It moves about half as much again as real runs did.

| mean tick in ms, and (bytes moved; of them to tidy) over the peak state | `ridges-2b`, four seeds | `storm-2b` | `peak-2b` | `valleys-2b` |
| --- | --- | --- | --- | --- |
| before | 151 (5.2; 2.1) | 148 (4.8; 1.9) | 152 (4.8; 2.1) | 74 (13.2; 5.5) |
| tidying must repay its bytes | 132 (3.3; 0.3) | 143 (2.6; 0.1) | 138 (2.4; 0.1) | 67 (6.7; 0.6) |
| **and shares follow lost time** | **118** (2.7; 0.3) | **120** (2.0; 0.1) | **125** (2.0; 0.1) | **56** (5.0; 0.6) |

The last three columns are one seed each, and the last two fires were not used in tuning. The second change gained 1, 14, 15 and 12% on the four seeds of `ridges-2b`.

## Tidying must repay its bytes

The price of a range was a share of a worker's bytes, and emptying a worker or shedding its outliers had no price. But a neighbour costs the same for a worker of 300 MB as for one of 10.
So all three passes now ask whether the bytes are within `Tuning::bytes_for_a_place`, 48 MiB for a whole place. A run with no time to spare, or no period, allows a quarter of that.

| allowed, with milder hosts; two seeds | `ridges-2b`: tick, ranges each | `storm-2b`: tick, ranges each, neighbours |
| --- | --- | --- |
| 48 MiB | 119, 12 | 147, 7, 19 |
| 12 MiB | 112, 17 | 144, 8, 21 |
| 3 MiB | 110, 26 | 146, 11, 24 |
| nothing | 110, 50 | 151, 15, 29 |

The price is up to four more neighbours, and up to a tenth more messages between machines.

The first form had 48 MiB whatever the slack. It redrew `ThinLinks.AFireThatGrowsFastBehindThinLinksMakesNoTickLate`, which then had a gap of 200.004 ms. That run was already late, and shipped slices to tidy in every tick.

## Shares follow lost time

The timer averaged stalls over 48 ticks, and the leader added them to a worker's time as if they would stay when the work left. Now the timer also believes what two of the last three ticks have lost.
The leader turns that into a factor, the worker's *stretch*, which rises by half of the difference with each sample and falls by 3%. Giving work back early gains each of the others little, and risks the whole tick.

| one seed, which differs by about 5% with any change | `ridges-2b` | `storm-2b` |
| --- | --- | --- |
| lost time is added | 110 | 143 |
| added, and seen after two ticks | 109 | 143 |
| a factor, with gains of 0.3 and 0.05 | 95 | 121 |
| with gains of 0.6 and 0.03 | 92 | 120 |
| and raised to the power 1.4 | 90 | 115 |
| a factor only beyond 1.25, and added below | 95 | 129 |
| **larger slices for a worker that is stretched** | 113 | 146 |

**Shedding fast lost the whole gain.** The machine that ships is the one that every tick waits for, and shipping makes it look slower still. So lost time makes no transfer urgent.

## On real machines

Two unpaced runs each, on one quiet set, with both changes and with neither. Such runs differ by about 15 ms, so only the bytes are beyond doubt.

| | a tick, ms: with; without | shipped to tidy, GB: with; without |
| --- | --- | --- |
| `storm-2b` | 78 and 65; 82 and 84 | 0.4; 5 |
| `ridges-2b` | 101 and 92; 105 and 96 | 1.9; 13 |

In `ridges-2b` the longest step then has more work: it ran for 45 ms, against 36. One machine whose frames left slowly held up most ticks by 40 to 130 ms, which the balancer does not see.

## What else failed, and what it costs

- Scaling a transfer's urgency by how soon it repays changed nothing, presumably because the urgent ones are at costly fronts. No urgency at all gained 4 to 9% before the second change, and nothing with it.
- Twice the tolerance, and half the slices, made `ridges-2b` worse.
- **On 300 one-core machines (`large-cloud`), whose stalls are brief, the mean tick is 87 ms where it was 83**, and a fifth more is moved. The slowest tenth of the ticks is level. Half the rising gain gives 85.
- On 24 workers of one machine the ticks are level, but `light-120m` has an imbalance of 1.40 where it had 1.34.

## What is left

- With no host in the way, the busiest worker has 1.37 times the mean's work in `ridges-2b`, 1.20 in the storm and 1.08 in `peak-2b`. The first is the price of its pulses of growth.
- A step's time for messages counts, but is charged to the worker and not to the keys that receive them. The sockets' time counts only as a mean over all workers.
- A machine that has shed its tiles still stores checkpoints, and still gets the embers that land on its empty keys.
