# Smoke depended on the wind's angle to the grid

**How it showed.** At 30 m and ticks of 10 s, a disc of slash gave 280 µg/m³ at 8 km in a west wind, and 151 in a south-west one.

**The first cause.** Smoke that moved part of the way to the next node was shared between two. That blurs it along each axis on which it moves: across a diagonal wind, by several times the true diffusion, and across a west wind not at all.

| option | |
| --- | --- |
| blur every direction as much as the worst | Equal, but equally wrong, and it would depend on the tick and the cell. Not built |
| carry each node's centre of mass and spread | More to send and to add up. Not built |
| **let the grid drift with the wind** | The wind is the same everywhere, so this is exact. It will not do for wind that varies over the terrain |

The drift is a sum of whole nanometres over the periods of weather, so each thread can move on from the last one that it worked out. Fresh smoke is laid on the nodes with a quadratic B-spline, which is equally wide wherever
the source lies. On coarse nodes the cells are painted with the same, and diffusion goes to eight nodes in shares that keep a plume round. With four, a small source's peak still differed by 6% between directions. Where a tile has few nodes, and they are fine, straight lines and four nodes are kept:
one node then takes 45 puffs rather than 144, where it took about 59 before.

**A wrong guess** was that this was all. The next table's second row has exact transport, and is no better at 2 km than the fault itself. **The second cause** was the source. A flank that lies along the grid lights a row at a time, and each cell
gave off all its coarse fuel's smoke in ten minutes, though the front took half an hour to cross it. Both stages are now spread over the crossing, whose time comes from the front's true speed and no longer from an estimate by the fine fuel.

| peak in µg/m³, in winds from 270, 260, 247, 240 and 225 degrees | at 2 km | at 8 km |
| --- | --- | --- |
| 897f3e2 | | 280, and 151 from 225 |
| a drifting grid | 723, 390, 536, 639, 376 | 230, 203, 187, 196, 260 |
| and a steady source | 486, 519, 495, 575, 429 | 275, 251, 246, 250, 261 |
| the same at cells of 5 m | 543, 525, 516, 522, 450 | 325, 323, 324, 334, 339 |

What is left at 2 km is there at 5 m too. The disc is made of 30 m plots, so it is not the same fire from every side.

A puff keeps its layout. After a forced upgrade the smoke that is in the air moves once, by less than a node, and one tick's picture has seams at the tiles' borders.

The tests are `Wildfire.SmokeDoesNotDependOnTheWindsAngleToTheGrid` and `Wildfire.AFrontThatLiesAlongTheGridSmokesSteadily`.
