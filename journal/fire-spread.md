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

A turn of the wind or a new firebreak times every waiting path again, from its start. Paths never look at weather that has not
begun, because a live input may yet replace it.
