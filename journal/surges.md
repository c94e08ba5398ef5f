# Foreseeing a cost that spreads

**This was taken back.** On [300 real machines](router.md#on-300-machines) it nearly tripled the moves, and the run fell 33 s behind where it had fallen 14. It probably takes the noise
in measured costs for surges. Commits 4f974f26 and 5e62da67 have it.

**Problem.** On 1,000 simulated workers, the busiest took 2.8 times the mean in `storm-2b`. A tile in one of its two towns costs fifty times its neighbour, so twelve are a worker's whole share,
and the worker next door owns hundreds that are still cheap. A sample is 8 to 11 ticks old when it is used, and by then the town has spread over several rows of them.

**What we tried.** Tiles whose cost doubles between two samples, to four times the mean or more, are a surge. The forecast puts half of their cost on the nearest cheap land, over six times the area that
their speed suggests, since their direction is unknown (`advance_surges`). That land is then shared out beforehand. A costly place that stands still gets no such margin.

These are single runs of `balancer_bench large-storm workers=1000 sample_age=8`, which is the lookahead of one replica. [balancer.md](balancer.md) explains the columns. Planning was timed on a busy machine.

| | usual | max_ms | moved | plan_ms |
| --- | --- | --- | --- | --- |
| before | 2.83 | 112 | 3.3 | 42 |
| surges, at 0.8 of their cost on twice the area | 1.90 | 116 | 3.7 | 43 |
| at half, on 4 times | 1.88 | 142 | 3.7 | 43 |
| at half, on 8 times | 1.85 | 159 | 4.0 | 46 |
| on 6 times, and a front is any patch that grows by a tenth, not a fifth | 1.81 | 94 | 3.8 | 43 |
| **and fronts are followed in 8,192 squares, not 1,024** | 1.79 | 89 | 3.7 | 51 |
| and a front's growth is spread more thinly | 1.88 | 107 | 3.7 | 55 |
| or instead fronts get a margin like that of surges | 1.75 | 96 | 3.8 | 88 |

So the surges are nearly all of the gain, whatever their settings. The last row took `thin-front` from 1.22 to 1.26, with a fifth more bytes moved, and was dropped.
`max_ms` is a matter of luck. In the chosen run it came as the second town appeared, which no sample can show in time. The worst that remains is the first 20 s, and a fire that grows by more than a tile in each tick: about 3 times the mean.

| sample's age | before | after |
| --- | --- | --- |
| 6 (500 ms) | 2.48 | 1.68 |
| 8 (one replica) | 2.83 | 1.79 |
| 13 (the lookahead of two replicas) | 3.67 | 2.29 |

A lookahead of 700 ms now costs 0.12 where it cost 0.35, so it stays, and still hides a takeover. We did not try changing the table of a sealed tick, nor sampling every second tick, which would add 2,500 profiles a second at the leader.

Other trials hardly change. In ten on 24 to 100 workers, `usual` moved by at most 0.012 either way, and `large-peak` stayed at 1.19. `storm` moves a tenth more bytes, and `specks` three tenths more.
