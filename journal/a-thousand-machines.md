# Towards a thousand real machines

## The questions, written before the runs

One machine has no tunnels that take the cores, no cold links and no slow hosts. Links go cold only above 256 machines.

1. Do 300 one-core machines now hold `storm-600m` twice, within 1 s and a p99 of 170 ms? [Earlier](router.md#smaller-slices-and-subframes) they had 161, 181 and 169.7.
2. What do the loss of the leader, and a rebuild, cost on them?
3. If 1 holds: do 1,000 hold `storm-2b` under 1,000 queries a second, within 2 s and a p99 of 200 ms?
