# Finding neighbours

**The problem.** A worker must know who can send to it and whom it can send to, from the table alone. If the two ends
of a pair ever disagree, one waits for ever or a message is missed. Ranges are runs of the Z-order curve that may span
half the map, reach may be 32,767 cells, and while slices move the question comes up in every tick.

**What we do.** Reach is rounded up to whole tiles, and to at least one. So the relation is "some tile of mine is within
n tiles of some tile of yours", which is symmetric by construction. The asker's ranges are split into quadtree squares,
each is widened by the reach, and one walk goes down the quadtree with the list of boxes that still overlap. It stops at
a node that has one owner, or that one box covers. So it goes deep only where a box meets a boundary.

Nothing else was built, because this was well under the 100 us that we allowed. Processor time for one search, the mean
over all workers in `balancer_bench` (column `find_us`), on a quiet machine:

| table | one search |
| --- | --- |
| `valleys-120m`, 24 workers | 16 us |
| `peak-2b`, 400 workers | 26 us |
| one fire of 2.4 million tiles, 2,000 workers | 34 us |

`neighbours_test.cpp` compares it with a tile-by-tile search, at the map's corners and at its central seam too, and
checks symmetry between two different tables, which is how a cutover uses it.

**How many there are** is the balancer's affair: see `balancer.md`.
