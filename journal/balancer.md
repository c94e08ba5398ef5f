# The balancer

**The problem.** Surveys are 6 ticks or more older than the tick being planned, and were taken under another table.
Meanwhile a front crosses a tile in a few ticks, and a tile on it costs 4.5 times its neighbour. Moves cost bytes on the
tick's path, and every extra range costs neighbours. (Noise in the times is a story of its own: `balancer-noise.md`.)

The figures here are those of the first version. [locality.md](locality.md) and [relief.md](relief.md) have what changed since.

## What we do

1. **A map of load by key** (`load_map`, `forecaster`), with a level and a trend for each patch. It does not know who owns
   what. So an old survey is simply read against the newest table, and moves in flight need no bookkeeping.
2. **Growth is put where it will happen** (`fronts`): in the empty squares around a growing patch.
3. **A plan after each survey** (`planner`): ignitions, memory, drains, requests, merges, time, newcomers. Each pass
   sheds ends of ranges through a `MoveSearch`, which takes the candidate with most relief for its price. The price is the bytes
   to ship, plus something for each range made and for distance from the target's other ranges.
4. **Slices** (`slicing`) are cut from the plan in each tick. What is left at the next survey is planned afresh.

Room in memory counts all that a worker will receive and nothing that it will send, since transfers end in any order.

## How it was measured

`build/bin/balancer_bench` runs it against fires and workers that exist only as numbers, with a survey every 2 ticks
that is 6 ticks old, slices of 2 MiB, and workers up to 1.3 times apart. **Every figure here is simulated.** They are
means of 3 seeds, and of one for 400 workers. In the small trials, a difference of 0.01 in `usual` or of 5 ms in
`max_ms` is chance.

| column | meaning |
| --- | --- |
| `usual` | the busiest worker's time over the mean, summed over ticks, at each worker's usual speed: the balancer's own error |
| `noisy` | the same with the fast spells of real cores, which no balancer can answer |
| `p95`, `max_ms` | of `usual`, over the ticks whose median worker is busy 20 ms; the longest that any worker was busy |
| `moved`, `forced` | bytes moved unasked, and on request, over the peak state |
| `ranges`, `neighb`, `cross` | ranges and neighbours for each worker; the share of embers that change worker |
| `most_nb`, `kmsgs` | the most neighbours of any worker; the embers that a worker sends to others in a tick, in thousands |
| `cells`, `ship_ms` | the fullest worker's tiles over the median's, from tick 150 on; the longest that a shipment took |
| `fill`, `link` | the most that a worker held over its capacity, and shipped in one tick over its budget |
| `find_us`, `plan_ms`, `idle_ms` | processor time to find neighbours, for a tick with a survey, and for one without |

## Several ranges, or one

The rival stops every 10 ticks and cuts one range each by prefix sums, from costs that are not stale at all.

| | usual | p95 | moved | ranges | neighbours |
| --- | --- | --- | --- | --- | --- |
| `valleys-120m`, no balancing | 8.21 | | 0 | 1 | 10 |
| one range each | 1.17 | 1.24 | 4.5 | 1 | 14 |
| **ours** | 1.16 | 1.19 | 1.2 | 3.3 | 17 |
| ours, with whole epochs (`pause`) | 1.22 | 1.26 | 0.7 | 3.2 | 16 |
| ours, on cores without spells | 1.10 | 1.12 | 0.9 | 3.2 | 17 |
| `flash-100m`, one range each | 1.19 | 1.54 | 8.4 | 1 | 16 |
| **ours** | 1.16 | 1.59 | 1.8 | 2.9 | 21 |
| `peak-2b` (300 ticks, 400 workers), one range each | 1.43 | 1.66 | 12.1 | 1 | 31 |
| **ours** | 1.24 | 1.40 | 0.7 | 3.1 | 69 |

Several ranges win by far on bytes, and on balance at 400 workers; at 24 it is close. **They lose on neighbours:** we hoped to stay near an even cut, and
have more than twice as many at 400 workers. Offering load first to workers that are near on the map took that from 78
to 65 in an earlier version. Raising the prices and tolerating more before a distant move reached 52, but moved 1.3
instead of 0.8 and was less even (1.28 against 1.22), so we did not keep it. Having a worker move house altogether,
rather than keep a foot in two valleys, [came later](fewer-packets.md); the figures here for 400 workers are from before it.

## Each choice, turned off

| `valleys-120m`, and `flash-100m` in brackets | usual | moved | ranges |
| --- | --- | --- | --- |
| **as chosen** | 1.155 (1.158) | 1.24 (1.77) | 3.3 (2.9) |
| no trends | 1.192 (1.214) | 1.12 (1.50) | 3.0 (2.8) |
| growth left where it was measured | 1.153 (1.178) | 1.31 (1.78) | 3.2 (3.0) |
| ranges and distance cost nothing | 1.155 (1.150) | 0.67 (1.12) | 29 (22) |
| a range costs three times as much | 1.150 (1.159) | 1.47 (2.11) | 2.4 (2.5) |
| tolerance 1.5% instead of 3% | 1.149 (1.155) | 1.44 (1.95) | 3.3 (3.0) |
| tolerance 8% | 1.181 (1.186) | 0.99 (1.43) | 3.2 (2.8) |
| surveys 20 ticks old | 1.25 | 1.39 | 3.4 |
| surveys 64 ticks old | 1.85 | 1.72 | 3.4 |
| slices of 128 KiB (512 KiB) | 1.50 (1.26) | 0.57 (1.36) | 7.6 (3.4) |

So the age of a survey matters more than any setting, and an unpaced run is sealed only a little ahead. Nearly half
of all the bytes moved go to keep ranges few. Putting growth in the empty land does little for balance with these
slices. We added it because a trace of `flash-100m` showed "empty" land changing owner with 8.8 MB of tiles that had
appeared since the survey, against a budget of 1 MiB.

## Other fires, on 24 workers

| trial | usual | p95 | moved | note |
| --- | --- | --- | --- | --- |
| steady | 1.08 | 1.12 | 0.64 | |
| 300 scattered fires | 1.14 | 1.19 | 1.09 | |
| a thin front | 1.21 | | 4.02 | its tiles live about 10 ticks |
| a front around a sleeping scar | 1.18 | 1.26 | 0.72 | fullest worker 87% |
| large ignitions | 1.10 | 1.17 | 0.65 | fullest 80% |
| one fire moves, another vanishes | 1.14 | 1.75 | 1.65 | |
| specks 100 times as costly | 1.27 | 2.11 | 0.42 | one worker is busy 157 ms before a survey shows it |
| `valleys-120m`, 52 MiB each | 1.16 | 1.19 | 1.79 | fullest 91% |
| `valleys-120m`, 45 MiB each | 1.18 | 1.22 | 1.57 | fullest 98% |
| `valleys-120m`, speeds 2 times apart | 1.16 | 1.17 | 1.27 | |
| `valleys-120m`, a tenth forced every second | 1.17 | 1.22 | 1.72 | 4.1 ranges each |

On a quiet 32-core machine, a tick with a survey takes the leader 0.6 ms for 24 workers, 4.7 ms for 400 (we aimed for 2)
and 15 ms for 2,000. A tick without one takes 2, 17 and 60 us. These are real times.

## What failed

These were measured on earlier versions, so they compare only with each other.

- **Learning a worker's speed against the forecast, trend included.** A rising slowness and a falling trend explained
  each other for ever: 1.68 on `valleys-120m`, where comparing with the last level alone gave 1.14.
- **Pulling that speed towards the workers' own figure** put the figure's noise into the trends. At full strength it
  moved 4.5 times the state. The pull now rescales the old estimate too, and so is no trend.
- **Preferring to shed the fastest-growing tiles**, and **shedding to below the mean**: no gain. Believing a decline
  only in part did help (p95 1.20 to 1.17 unpaced, and a tenth fewer bytes).

## Limits

- A slice's size is an estimate. At the front of `flash-100m`, one tick shipped 3.1 times its budget of 2 MiB. And a
  worker that is about to run out of memory ignores the budget on purpose.
- Nothing foresees a cost that appears on tiles that are already there, until [it spreads](surges.md).
