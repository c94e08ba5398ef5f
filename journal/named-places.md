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
