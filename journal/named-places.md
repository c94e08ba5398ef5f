# Named places keep their history in their tiles

**The problem.** A town should have a history of smoke and a time of arrival, with no tick missed. A cell keeps its `arrival_s`, but smoke is overwritten in each tick.

| option | verdict |
| --- | --- |
| a gateway or a client asks for the cells in each tick | Misses ticks when the run is unpaced, and at each restart or failover. Two gateways would have different histories |
| the record's totals | Misses none. But a record has 12, and the wildfire uses 8, so there are 16 places at most |
| a list of changes in each tick's record | The first design. It changes what is stored, and every summary that is merged or compared. A history must be folded from all the archives, and a branch has none from before its start |
| replaying from a checkpoint | Exact, and works for any place afterwards, but costs the run again |
| **a diary in the memo of the place's tile** | Chosen |

**A wrong guess** had ruled the memo out: that a tile with no active cell is dropped. One with a memo is kept, and sleeps.

The diary is state like any other. So it is moved, saved, rolled back, rebuilt, compared between replicas and copied to a branch, by code that knows nothing of it. It follows the memo's lists, so a run with no places has the same bytes as before.
Places change a run's digests, but none of its cells or totals. An observation that erases an arrival erases it here too; the smoke stays as it was shown.

It is read by a query with `Reduce::memo`, whose rows carry the memo's bytes in place of fields. So binding to a published tick, `min_tick`, replicas and the workers' bounds on memory are those of any query.

**The cost** is 8 bytes for each tick in which a place's smoke changes, which its tile copies and hashes in each step: 23 KB at most for a place in 48 hours of one-minute ticks. A memo over 64 MiB would halt the run, so a scenario that could
reach half of that is refused. Places cannot be added to a run that has begun.

In [the trial of large observations](days-news.md#a-perimeter-of-100000-corners), with 43 deaths and a move every half second, two clients asked about 50 of 340 places. All 3,766 histories were beginnings of the final ones, and all 3,766 single cells agreed with those.

## A place is an area

**The problem.** A gazetteer puts a town's point on a street, which does not burn. So a town that the fire had surrounded had no arrival. Paradise and Magalia both lie on such ground.

| option | verdict |
| --- | --- |
| move the point to the nearest fuel | Wrong by the town's width whenever the fire comes from the other side |
| each tile of the area sends its arrival to the diary | A tick late, and limited by the model's reach. An observation must take it back |
| each tile of the area notes its own | More state for each tile and place, which old checkpoints lack |
| **read the area's cells when somebody asks** | Chosen |

The window of a place's query is now the box around its area. Each block's owner adds the least `arrival_s` of the area's cells there, and the gateway takes the least of those. A minimum does not depend on the partition.
Nothing is stored, a step costs nothing more, and an old run has its areas' arrivals at once. An observation that erases cells erases their arrivals here too. A large area counts as a large window, and waits as those do.

A line or a polygon is widened by one plot unless it has a `radius_m`. Otherwise a road, or a polygon drawn round a town, would have the same bug. Counting the margin only while no cell inside has burnt was rejected: the arrival would later change.
