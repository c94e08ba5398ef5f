# Two heavy tiles halted a run that had room for both

**How it showed.** A model that tested users' own models lit three tiles with memos of 40 MB on four workers of 256 MiB. The run rolled back a dozen times, and asked for nine workers. More did not help.

**The cause.** After an overflow the leader lowers all capacities, by up to half, to spread the headroom. A trace of the cut showed tiles of 63 MB and capacities of 55 MB, down from 110.
No worker could be given such a tile, so two stayed together in every new table. The first guess, that a sleeping tile's low cost hid it, was wrong.

**The fix.** `share_headroom` lowers no capacity below twice the heaviest tile.

**The test.** `Cut.PartsTwoTilesThatAreEachHeavierThanTheSharedHeadroomAllows`.
