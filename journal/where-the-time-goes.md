# Where the time goes on one-core machines

## The questions, written before the runs

One machine has no tunnels, no cold links and no hosts that stall. Links go cold only above 256 machines.

1. On 300 one-core machines, which phase of a tick of `storm-600m` has the long tail? What has the cores meanwhile, and why are the last machines last?
2. Why were the worst gaps [twice d4218dbd's](real-runs-ahead.md#on-300-one-core-machines)?
3. What gains most: no lead, no saves, fewer machines, or two replicas?
4. On 1,000, do the start, the links, the saves and the leader hold under `storm-2b`? How far behind does it fall, and where does that time go?
