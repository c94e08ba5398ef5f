# A fire spreads by paths with trails and leaps

## The problem

A fire in a wind grows as an ellipse with its origin at the rear focus, up to 8 times as long as wide. At that ratio, a run 5
degrees off the head is already a third slower. A grid offers only a few directions, and a tile sees no other tile's cells. The
target was 10% of the analytic area and head distance, in any wind.

## Options

All are the same search for the quickest path, and differ in which straight paths a cell offers when it catches. The figures are
the worst burnt area over the analytic one, in 7 wind directions, after the head has run 300 cells (950 in brackets).

| paths | length to width 1.2 | 2.8 | 5.4 | 8 |
| --- | --- | --- | --- | --- |
| to the 8 neighbours | 0.84 | 0.41 | 0.11 | 0.04 |
| and from a trail, 16 cells back along the cell's own path | 1.00 | 0.95 (0.95) | 0.72 (0.66) | 0.53 (0.43) |
| a trail of 64 | 1.00 | 0.98 | 0.90 | 0.84 |
| a trail of 16 + 3.6 x ratio², so up to 246 | 1.00 | 0.98 (0.97) | 0.97 (0.86) | 1.00 (0.89) |
| a trail of 16, and a leap of 4 to 12 cells ahead | 1.00 | 1.00 | 0.99 | 0.97 |
| **a trail of 32, and that leap** | 1.00 | 1.00 (1.00) | 1.00 (0.99) | 0.99 (0.99) |

Every path is timed plot by plot and through each change of weather, so it is one that a fire could really take. None can jump
a river, and the error is always that the fire is too slow.

## Wrong guesses

- We expected a trail of 16 to be within 2%, reasoning that it gets a direction right to a degree or two. The head was (0.96 at
  worst), but the flanks were not. A cell on a flank hears first from neighbours that lie *inside* its own ray, so each step
  bends the path the same way, and the loss adds up.
- A longer trail only puts that off. The one of up to 246 cells would have passed a test of 300 cells, and failed at 950. The
  cure was a neighbour on the cell's own ray: the leap goes to whichever cell ahead lies closest to it.

## Where the front is kept

Not in the cells. A path in flight is a far message, sent to its cell again in each tick until it is due. The front is a few
cells in a thousand, so planes for it would have added about half to every cell's 13 bytes; and a path that crosses into another tile
needs no special case. It carries its own time, so a fire may cross many cells in a tick, and `tick_s` need not shrink with `cell_m`.
A level set, which we did not build, would have tied the two together.

A turn of the wind or a new firebreak times every waiting path again. Paths never look at weather that has not
begun, because a live input may yet replace it.

## A wind feed

The bound on a trail that this section describes [has since been removed](bugs/bug-frequent-weather-shrinks-the-fire.md), and a waiting path
is now [always timed on from its progress](bugs/bug-swinging-wind-shrinks-the-fire.md).

At first a waiting path was timed again from its start, through every change of weather since. In a damp night all paths wait, so with
a wind feed each tick was slower than the last. Paths from a trail had the same fault: they start at a time that may be a whole night ago.

| option | verdict |
| --- | --- |
| skip the periods in which the fuel is too wet | It is exact, but a fire that creeps instead of standing still would have the same fault. |
| move a waiting path's start to where it has got | A start is rounded to 1/256 of a cell, which is more than a slow fire runs between two readings. It also removes the trail. |
| thin out old readings | The past would change under a waiting path, so a fire could jump ahead. |
| **a path carries its progress, and a trail spans a bounded number of changes** | A path that has waited long reads only the last period. The progress fits in unused bits, so messages stay at 16 bytes. The error is still that the fire is too slow. |

Progress is rounded, so using it always moved some arrivals and changed the known digest in `live_inputs_test.cpp`. A path is
therefore still timed from its start for its first 64 changes, and only a run in which paths see more than that has other cells than before.

The bound on a trail costs accuracy when readings come very fast. This is the burnt area over the analytic one after the head has run
300 cells, with ten readings for each of those cells. The time is that of all three fires on one busy core.

| most changes on a trail | length to width 1.2 | 2.8 | 8 | time, s |
| --- | --- | --- | --- | --- |
| 64 | 0.99 | 0.94 | 0.04 | 6 |
| 256 | 1.00 | 0.97 | 0.80 | 11 |
| 1,024 | 1.00 | 1.00 | 0.98 | 28 |
| no bound | 1.00 | 1.00 | 0.99 | 39 |

What matters is the bound over the readings for each cell, and the figures in the model's guide are scaled from this table. We chose
4,096, since a forecast that is too small is worse than a slow tick. The worst case for time is the morning after a damp spell of
just under that many readings, until the front has run the length of a trail.
