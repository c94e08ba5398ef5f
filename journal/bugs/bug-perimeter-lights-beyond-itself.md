# A perimeter lit cells outside itself

**How it showed.** A fire that a road held at 69 cells was exported, and a new forecast was begun from that perimeter. It lit 12 cells beyond the road, and burnt 6,215.
Found by a tester of the clients.

**Cause.** Every perimeter was widened by 0.75 cells, as a line is. The cell across a corner is 0.71 away.

**Fix.** A perimeter takes the cells that it encloses, and those whose centres its edges pass within 0.49 cells. Only one with a ring so thin that it might take none is widened as before.

**Tests.** `APerimeterAlongTheBordersOfCellsTakesNoneBeyondThem` fails without the fix, and the test after it guards the thin rings. **Cost.** Runs with perimeters have other digests.

**A hole did it again.** One unburnt island of 10 m, on cells of 30 m, counted as a thin ring, and the fire jumped the same road. Found by a tester of the fix.
A ring within the first one no longer counts. `ASmallHoleDoesNotWidenAPerimeter` fails without that.
