# The balancer

**The problem.** Surveys are 6 ticks or more older than the tick being planned, and were taken under another table.
Meanwhile a front crosses a tile in a few ticks, and a tile on it costs 4.5 times its neighbour. Moves cost bytes on the
tick's path, and every extra range costs neighbours. (Noise in the times is a story of its own: `balancer-noise.md`.)

## What we do

1. **A map of load by key** (`load_map`, `forecast`), with a level and a trend for each patch. It does not know who owns
   what. So an old survey is simply read against the newest table, and moves in flight need no bookkeeping.
2. **Growth is put where it will happen** (`fronts`): in the empty squares around a growing patch.
3. **A plan after each survey** (`planning`): ignitions, memory, drains, requests, merges, time, newcomers. Each pass
   sheds ends of ranges through a `Market`, which takes the offer with most relief for its price. The price is the bytes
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
| `noisy` | the same with the fast spells of real cores, which alone make it about 1.15 |
| `p95`, `max_ms` | of `usual`, over the ticks whose median worker is busy 20 ms; the longest that any worker was busy |
| `moved`, `forced` | bytes moved unasked, and on request, over the peak state |
| `ranges`, `neighb`, `cross` | ranges and neighbours for each worker; the share of embers that change worker |
| `fill`, `link` | the most that a worker held over its capacity, and shipped in one tick over its budget |
| `find_us`, `plan_ms`, `idle_ms` | processor time to find neighbours, for a tick with a survey, and for one without |

## Several ranges, or one

The rival stops every 10 ticks and cuts one range each by prefix sums, from costs that are not stale at all.

| | usual | p95 | moved | ranges | neighbours |
| --- | --- | --- | --- | --- | --- |
| `valleys-120m`, no balancing | 8.04 | | 0 | 1 | 10 |
| one range each | 1.16 | 1.25 | 3.3 | 1 | 13 |
| **ours** | 1.11 | 1.12 | 1.0 | 3.4 | 17 |
| ours, with whole epochs (`pause`) | 1.15 | 1.21 | 0.7 | | 16 |
| `flash-100m`, one range each | 1.19 | 1.46 | 6.6 | 1 | 16 |
| **ours** | 1.14 | 1.45 | 1.4 | 3.3 | 21 |
| `peak-2b` (300 ticks, 400 workers), one range each | 1.41 | 1.63 | 9.6 | 1 | 31 |
| **ours** | 1.19 | 1.36 | 0.6 | 3.3 | 72 |

Several ranges win on balance and by far on bytes. **They lose on neighbours:** we hoped to stay near an even cut, and
have more than twice as many at 400 workers. Offering load first to workers that are near on the map took that from 78
to 65 in an earlier version. Raising the prices and tolerating more before a distant move reached 52, but moved 1.3
instead of 0.8 and was less even (1.28 against 1.22), so we did not keep it. Having a worker move house altogether,
rather than keep a foot in two valleys, is untried.

## Each choice, turned off

| `valleys-120m`, and `flash-100m` in brackets | usual | moved | ranges |
| --- | --- | --- | --- |
| **as chosen** | 1.106 (1.139) | 1.04 (1.40) | 3.4 (3.3) |
| no trends | 1.160 (1.203) | 0.84 (1.17) | 3.2 (3.1) |
| growth left where it was measured | 1.109 (1.151) | 1.09 (1.45) | 3.2 (3.3) |
| ranges and distance cost nothing | 1.107 (1.128) | 0.47 (0.91) | 32 (26) |
| a range costs three times as much | 1.108 (1.141) | 1.27 (1.71) | 2.6 (2.7) |
| tolerance 1.5% instead of 3% | 1.101 (1.132) | 1.15 (1.58) | 3.5 (3.4) |
| tolerance 8% | 1.131 (1.156) | 0.83 (1.14) | 3.3 (2.8) |
| surveys 20 ticks old | 1.20 | 1.27 | |
| surveys 64 ticks old | 1.82 | 1.79 | |
| slices of 128 KiB (512 KiB) | 1.42 (1.22) | 0.55 (1.11) | |

So the age of a survey matters more than any setting, and an unpaced run is sealed only a little ahead. More than half
of all the bytes moved go to keep ranges few. Putting growth in the empty land does little for balance with these
slices. We added it because a trace of `flash-100m` showed "empty" land changing owner with 8.8 MB of tiles that had
appeared since the survey, against a budget of 1 MiB.

## Other fires, on 24 workers

| trial | usual | p95 | moved | note |
| --- | --- | --- | --- | --- |
| steady | 1.05 | 1.09 | 0.23 | |
| 300 scattered fires | 1.08 | 1.11 | 0.81 | |
| a thin front | 1.10 | 1.16 | 2.26 | its tiles live about 10 ticks |
| a front around a sleeping scar | 1.12 | 1.17 | 0.71 | fullest worker 87% |
| large ignitions | 1.08 | 1.21 | 0.18 | |
| one fire moves, another vanishes | 1.12 | 1.71 | 1.24 | |
| specks 100 times as costly | 1.29 | 2.58 | 0.52 | one worker is busy 169 ms before a survey shows it |
| `valleys-120m`, 52 MiB each | 1.12 | 1.14 | 1.56 | fullest 90% |
| `valleys-120m`, 45 MiB each | 1.13 | 1.16 | 1.34 | fullest 98% |
| `valleys-120m`, speeds 2 times apart | 1.14 | 1.23 | 1.11 | |
| `valleys-120m`, a tenth forced every second | 1.14 | 1.19 | 1.57 | 4.3 ranges each |

## What failed

- **Learning a worker's speed against the forecast, trend included.** A rising slowness and a falling trend explained
  each other for ever: 1.68 on `valleys-120m`, where comparing with the last level alone gave 1.14.
- **Pulling that speed towards the workers' own figure** put the figure's noise into the trends. At full strength it
  moved 4.5 times the state. The pull now rescales the old estimate too, and so is no trend.
- **Preferring to shed the fastest-growing tiles**, and **shedding to below the mean**: no gain. Believing a decline
  only in part did help (p95 1.20 to 1.17 unpaced, and a tenth fewer bytes).

## Limits

- A slice's size is an estimate. At the front of `flash-100m`, one tick shipped 3.3 times its budget of 2 MiB. And a
  worker that is about to run out of memory ignores the budget on purpose.
- Nothing foresees a cost that appears on tiles that are already there.
