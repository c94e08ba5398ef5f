# Giving the number of the fuel's band dropped the terrain and the trees

**How it showed.** `{ file = "stack.tif", fuel = 4 }` burnt 371 cells where the same file without the number burnt 83. Found by a tester of the clients.

**Cause.** With the fuel's band given, no other was looked for. And a stack with names but no fuel was taken in FARSITE's order, even if the fuel had a file of its own.

**Fix.** A number settles only its own layer. The rest are found by their names, or in FARSITE's order if there are no names and the numbers agree with that order.

**Tests.** `test_giving_the_fuels_band_loses_no_other`, and the test after it. **Cost.** Such scenarios have other digests.
