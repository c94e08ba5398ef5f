# A fire with a spot fire some way off was moved whole

**How it showed.** Behind a slow link, moves made ticks late. A small worker that joined a large one was sent a whole fire, overflowed,
and was sent it again in the next generation. Found by the review of b246a04.

**Cause.** A move is planned as if each piece of a profile were spread evenly over its keys, and a profile had 64 pieces. A fire and its
spot fire made one piece that was nearly all empty. Most slices of it shipped nothing, and one shipped the fire.

**Fix.** A worker goes on splitting a piece until no part of it holds over 1 MiB more than its even share (`profile_of`). That bounds the
error at each end of a slice, whatever the shape, number or size of the fires.

**Tests.** `Balancer.SlicesAFireThatHasASpotFireSomeWayOff`, the property `Profile.AddsUpAndHidesNoLump`, and
`test_a_small_worker_is_not_sent_a_whole_fire`.

**Cost.** A profile is no longer of a fixed size. It grows with a worker's tiles if they are lumpy, and the leader's plans then take
longer. For the balancer alone, with 300 workers of 40 MB each, nothing changed. With 1 GB each, in a thin ring or in small fires, a
profile had 450 to 740 pieces, and a plan took 23 to 34 ms in place of 5. A disc added hardly any, and manifests keep their fixed
number. On a link whose slices are far below 1 MiB, a slice can still be several times too large.
