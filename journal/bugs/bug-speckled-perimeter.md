# A speckled perimeter held up all large inputs

**Found by** a model that tested the gateways.

**How it showed.** An outline of 250,000 corners with 62,500 tiny holes took 72 s to condense, and another client's observation waited as long.

**Cause.** To tell a hole from an island, each sliver was compared with every edge of the outline. No limit counted that work.

**Fix.** The slivers are sorted by height, and each edge meets only those that are level with it. The arithmetic is the same, so no result changes.
An outline of long teeth is still level with most slivers, so the pairs are counted first, and over 500 million are refused.

**Tests.** `SpeckledPerimeter` in `condensed_test.cpp`.
