# Python placed a longitude and latitude up to 1.8 km off

**How it showed.** On a landscape of 100 by 20 km, a third of all points missed by more than a cell. Found by the review of b246a04.

**Cause.** A plane was fitted through the nine nearest points of the mesh, which on a long landscape lie on one line. The
mesh of a made-up landscape also had only its four corners.

**Fix.** One polynomial is fitted through the whole mesh, in a stereographic projection about its middle, which has no seam
at longitude 180 or at a pole. A point far outside is refused. Made-up landscapes have 17 by 17 points, as imported ones do.

**Test.** `tests/cluster/test_python_client.py` demands a hundredth of a cell on five landscapes.

**Cost.** A least-squares fit for each call, and a longer `/v1/model` for made-up landscapes.
