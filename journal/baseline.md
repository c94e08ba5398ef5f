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
