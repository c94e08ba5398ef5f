# The baseline

Commit **3d33922** is the first version that did the main job from start to finish on a cluster of processes. Its default
cutover is `pause`. It is no straw man: the balancer and TLS were already there, so the gains below leave out what balancing
itself is worth (`--balance off` shows that, in [earlier-runs.md](earlier-runs.md)).

It was measured afterwards, with 24 workers on 32 AMD EPYC cores, checkpoints on and every tick right. **One run each.**

| valleys-120m, paced at 100 ms | 3d33922 |
| --- | --- |
| gap p99, and the worst | 114 and 133 ms |
| worst lag | 80 ms |
| busiest over mean: the whole run, and p95 of loaded ticks | 1.37 and 1.50 |
| moved | 1.21 times the peak state of 915 MiB |
| the saved tick's age | up to 7.7 s |
| peak resident memory: all workers, and the largest | 2,818 and 161 MiB |
| CPU seconds: workers, stores, etcd, coordinators, gateway | 415, 37, 23, 4, 1 |

| unpaced, in turn | 3d33922 | 0672314 | `ceiling` |
| --- | --- | --- | --- |
| valleys-120m | 23.5 s | 20.9 s | 12.9 s |
| flash-100m | 22.8 s | 20.3 s | 12.6 s |
| light-120m | 18.3 s | 17.6 s | 9.6 s |

So on one machine the baseline already kept the pace, and the work since has taken off 11%, 11% and 4%. Most of that is
balance (1.39 to 1.23 on valleys-120m); the mean worker's time is unchanged. The later commit also completed one checkpoint
fewer in each run, as it spreads them out. The large differences are on slow links: see [cutover.md](cutover.md).

`reference` at 0672314 takes 7.08 s on valleys-8m, and `ceiling` on one thread 7.16 s.

    git worktree add ../baseline 3d33922 && make -C ../baseline build
    bench/measure.py scenarios/valleys-120m.toml --workers 24 --tickgrid ../baseline/build/bin/tickgrid

## In turn with 8d7ff957

Each ran `flash-100m` three times with its own `bench/measure.py`, on one machine of 32 virtual AMD EPYC cores. Every tick had the golden totals.
Both step on 24 threads: 3d33922 with `--workers 24`, and 8d7ff957 with `--workers 4 --threads 6`. So the gains include that of having fewer, larger workers.

    bench/measure.py scenarios/flash-100m.toml WORKERS --tick-ms 0
    bench/measure.py scenarios/flash-100m.toml WORKERS --ticks 400

| | 3d33922 | 8d7ff957 |
| --- | --- | --- |
| unpaced, 600 ticks: time to finish, s | 23.6, 22.9, 22.7 | 14.2, 13.9, 14.3 |
| worst gap, ms | 233, 111, 110 | 48, 51, 48 |
| checkpoints | 4 | 2 |
| processor seconds of all roles | 432, 438, 438 | 432, 424, 433 |
| paced, 400 ticks and 7 checkpoints: gap p99, ms | 123, 118, 120 | 110, 108, 110 |
| worst gap, ms | 133, 147, 130 | 114, 111, 112 |
| worst lag, ms | 98, 111, 116 | 42, 43, 39 |
| busiest over mean | 1.39, 1.39, 1.39 | 1.12, 1.11, 1.11 |
| processor seconds of all roles | 321, 326, 325 | 280, 286, 287 |
| of which etcd's | 9.0, 9.6, 8.7 | 13.5, 13.6, 13.6 |
| the workers' peak memory, MiB | 2556, 2543, 2480 | 2401, 2366, 2301 |
| the stores' | 692, 665, 666 | 177, 183, 179 |

Unpaced, no processor time was saved, and paced, etcd takes half as much again. The paced runs have the fire's growth and motion, but end before its collapse.
