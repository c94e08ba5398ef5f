# Replicas and forwarding were set aside

Commit 1759953 has a whole later tree, with two replicas of each shard, two-hop forwarding, one upload throttle, and many new names. It was left
out of 897f3e2, since it was new protocol that nobody had attacked, and it failed its own tests. [It has since been merged](replicas-merged.md).

| measured at that tree, or shortly before it | result |
| --- | --- |
| two replicas on one machine, four faults, three runs | no rollback; worst gaps of 118, 114 and 111 ms |
| two replicas, `storm-2b` on 640 cores | at worst 168 ms for a lost machine, and 240 ms for a fault of the network |
| forwarding on 300 one-core machines, at tick 450 | a lag of 0.05 s instead of 15.4 s; whole runs still ended 5.8 s behind |
| the throttle, `storm-120m` at 200 Mbit/s | it kept saving, with 44 to 89 late gaps instead of 4 to 7 |

[runs-with-replicas.md](runs-with-replicas.md) has the runs. These failed there:

- With two replicas, `test_a_random_mixture_while_spares_join` and `test_a_path_stays_cut_through_a_takeover_and_a_rollback`, before their first fault.
  Spares had joined and stayed. [That part of the cause](bugs/bug-spares-stay-in-use.md) was in this tree too, and is fixed.
- `make test`, and the fault suite with default options. The names of the tests that failed were not kept, which is why `.ci/run` now ends with them.
