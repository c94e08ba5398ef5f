# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and what we had
guessed wrong. [baseline.md](baseline.md) has the figures of the first whole version.

**The grid**

- [Every message is mail](mail.md), even to the tile next door
- [The hotspot kernel does all its rounds](hotspot-kernel.md), though it need not
- [Queries and checkpoints are served while a worker rests](resting.md), and [queries ride the tick](queries.md)

**Moving load**

- [Ranges move as slices](cutover.md): the race against `pause` and `shadow`
- [The balancer](balancer.md), and [cores whose speed jumps](balancer-noise.md)
- [Finding neighbours](neighbours.md)
- [Holding a worker to its memory](memory.md)

**The full size**

- [Going round stalled links](stalls.md)
- [Workers in reserve](reserve.md)
- [Bulk bytes follow the delay](bulk-bytes.md)
- [Large buffers reuse their pages](spare-pages.md)
- [Links](transport.md), and [their encoding](encoding.md)
- [A store's writes and etcd's fsync](disk-writes.md)

**Faults**

- [When an etcd member may vote](etcd-membership.md), and [when etcd goes back](witness.md)
- [Doing without a store](lost-stores.md)
- [Supervision](supervision.md)
- [What the simulator found](simulator.md), [the spin model](spin-model.md), and [what an audit from outside found](audit.md)
- [Checking and measuring from outside](outside-checks.md)
- [Tests that were replaced or narrowed](replaced-tests.md), and who was right

**Wildfire**

- [How a fire spreads](fire-spread.md), and [its smoke's coarser grid](smoke-grid.md)
- [Landscapes are fetched in pages](landscape-pages.md)
- [Checkpoints drop their runs of zeros](sparse-checkpoints.md)
