# Halving the tick at full size

At 3dd28d8b, a tick of `ridges-2b` took 195 ms on 50 machines of 8 cores, where the limit is 32, and the machines were idle for 60% of it.

## Two faults of the instruments

- **The forecasters were no open loop.** Each waited for its answer, so at 200 ms a tick its queue grew without end, and the p99 was the run's length. A client now opens up to five connections. The slow readers keep one, and are reported apart.
- **The tracer subtracted the clocks of two different threads.** It now gives the mean over all the threads that step.

Each has a test that fails without its mend. The queries' figures below therefore cannot be compared with earlier pages'.

## The rig

`bench/thread_cost.py` holds `ridges-2b` at tick 800, and shrinks it to eight machines in network namespaces, with TLS and the same reach.
Before any change, each sent 7.0 MB a tick and its loop worked for 62 ms, against 7 MB and 66 ms on the real machines. It has no tunnel and no stolen cores.

## The questions, written before the runs

1. What does a real machine spend on a tick beside the worker: the tunnel, the kernel, page faults and wake-ups? The rig has none of those costs, and they decide whether to save bytes, packets or instructions. Eight machines of 8 cores with the rig's fire answer that.
2. What does each change gain by itself on real machines? The same eight answer that for all but the balancer's.
3. Is the tick half of 3dd28d8b's, and does the paced run keep its targets? The slowest of 50 machines decides that, so it needs all 50.
4. What do the changes cost `fire-2b` on those, and `storm-600m` on 150 machines of two cores?

## Paced

These are the first runs on the last set, with the forecasters, an input each second and a forced move every 30 s. Every tick was right.

| | worst gap, ms | worst lag, s | oldest saved, s | queries' p50; p99, s |
| --- | --- | --- | --- | --- |
| `ridges-2b` | 296 | 4.4 | 26 | 0.48; 43 |
| `storm-2b` | 280 | 0.45 | 28 | 0.21; 16 |
| `fire-2b` | 120 | 0.02 | 6 | 0.09; 23 |

## What stands in the way

Every tick waits for the few machines whose hosts have taken their cores, or whose frames leave slowly.
