# Keeping a group of seats together on the map

**Problem.** Above 100 machines, a worker sends a packet in every tick to each member of its [group of seats](router.md), and to each other group within its reach. The table ignored seats, so that was nearly every group,
and nine tenths of the bytes that moved went between machines that have no link.

**What we do.** Nothing is moved for the sake of groups. The balancer already [empties workers and starts them again elsewhere](locality.md), and it now chooses them by their groups.

- It first empties the workers that are farthest from any other member of their group.
- Of the workers that have room, the one with a member of its group nearest to the overload takes it.
- A byte has twice the price between machines that have no link.

**Figures.** All are simulated, with one seed. `groups` counts the other groups within a worker's reach, and `2hops` the bytes moved between unlinked machines, over the peak state.

| `balancer_bench large-cloud`, 300 workers | groups | packets | neighbours | moved | 2hops | usual |
| --- | --- | --- | --- | --- | --- | --- |
| seats ignored | 16.2 | 31 | 68 | 3.3 | 2.9 | 1.74 |
| the price alone | 16.3 | 31 | 71 | 2.7 | 2.1 | 1.70 |
| the price, and pairs of workers exchange all their keys | 11.7 | 26 | 75 | 4.0 | 2.8 | 1.73 |
| **the price, and choosing by group** | 13.9 | 29 | 72 | 3.2 | 2.1 | 1.71 |
| all three | 11.1 | 26 | 74 | 4.3 | 2.8 | 1.75 |
| a fresh cut every 25 ticks, with no spares or noise | 7.0 | 22 | 73 | 17.8 | | 2.91 |

| `large-storm workers=1000 sample_age=8 seated=1` | groups | packets | neighbours | moved | 2hops | usual |
| --- | --- | --- | --- | --- | --- | --- |
| seats ignored | 46 | 61 | 122 | 3.2 | 2.9 | 1.76 |
| the price, and exchanges | 35 | 50 | 143 | 4.9 | 3.9 | 1.76 |
| **the price, and choosing by group** | 30 | 45 | 134 | 3.0 | 2.2 | 1.72 |

Moves are what delays ticks on one-core machines, so the exchanges were dropped. Commit 8bc604fa has them. At full speed they also made their two workers the busiest (1.97).

**What is left.** A worker has no fewer neighbours, but a fresh cut has none fewer either: an ember's reach sets their number. Groups are still two to three times as scattered as they could be.
A fire grows all along its edge, so the spares of one group, which join one by one, are needed in sixteen different places. The price of bytes also leaves a worker with 5.7 ranges in place of 4.6.
