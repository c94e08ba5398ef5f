# A fire with a spot fire some way off was moved whole

**How it showed.** Behind a slow link, moves made ticks late. A small worker that joined a large one was sent a whole fire, overflowed,
and was sent it again in the next generation.

**Cause.** A move is planned as if each piece of a profile were spread evenly over its keys, and a profile had 64 pieces. A fire and its
spot fire made one piece that was nearly all empty. Most slices of it shipped nothing, and one shipped the fire.

**Fix.** A worker goes on splitting a piece until no part of it holds over 1 MiB more than its even share (`profile_of`). That bounds the
error at each end of a slice, whatever the shape, number or size of the fires.

**Tests.** `Balancer.SlicesAFireThatHasASpotFireSomeWayOff`, and the property `Profile.AddsUpAndHidesNoLump`.

**Cost.** A profile is no longer of a fixed size. It grows with a worker's tiles if they are lumpy, and the leader's plans then take
longer. We have not measured that on a large cluster. On a link whose slices are far below 1 MiB, a slice can still be several times too large.
