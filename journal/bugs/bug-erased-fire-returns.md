# Erased fire came back, and depended on the tick

Found by a model that tested [the fix for true observations](bug-observations-stop-the-fire.md). An island appeared 180 m beyond a perimeter within 45 s, and a second
observation brought back nearly all that the first had erased. Near the longest tick, arrivals also differed by up to 9 s.

**Causes.** An old path was judged only by timing it again, which lets some escape. A second observation forgot where the first had erased fire. And a tile doubted
every path near its halo's border, though the cell's own tile did not.

**Fix.** Near erased fire, an old path may reach only the cells that border the perimeter. Near now means in the same 64 x 64 cells around a corner of tiles, which all four
know alike, and they do not forget it. Elsewhere a path is dropped if it starts from an erased cell, or had led the perimeter by over four cells.
The paths that wait when the observation comes are also in doubt within a leap of erased fire. A tile cannot see that far for a cell over 20 deep in its halo.
So, by reading, the tick may still matter if such a path, with no erased fire in its own square, lights a cell from which the fire crosses 20 more in that tick. That has not been seen.

**What failed.** Allowing a lead of one or two cells changed Tubbs under its own perimeter. Three did not. With the squares alone, erased fire at their border left a lead of four.

**Tests.** `test_erased_fire_does_not_come_back_ahead_of_the_perimeter`, `test_a_fire_is_corrected_alike_at_the_longest_tick`.

**Cost.** Tubbs with six observations took 2.2 to 2.4 s of processor time on a busy machine, against 2.0 to 3.8 before.
