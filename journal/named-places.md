# Named places: a design, not built

**The wish.** A town has a history of smoke and a time of arrival, with no tick missed, over HTTP and in Python. It was to be built only on the public model API and today's records.

Arrival needs nothing new, since a cell keeps its `arrival_s` and any later query finds it. Smoke is overwritten in each tick, and only the tick's record is kept.

| option | verdict |
| --- | --- |
| a gateway or a client asks for the cells in each tick | Misses ticks when the run is unpaced, and at each restart or failover. Two gateways would have different histories |
| the record's totals | Misses none, and survives every fault. But a record has 12, the wildfire uses 8, and their names are fixed when it is compiled. So there are 4 places, or 16 if each packs four values. Every wildfire's records would gain four nameless totals, which `upgrade` compares too, and `Description` has nowhere to name the places |
| a history in the memo of the place's tile | A query paints only a plane from it, and a tile with no active cell is dropped |
| replaying from a checkpoint | Exact, and works for any place afterwards, but costs the run again |

None is both general and free of a change to what is stored, so none was built.

## The design

- `Description` lists up to 256 `places`, each with a name and a cell, and the fields that are watched. The wildfire reads them from a vector file, as it does barriers.
- The runtime, not the model, reads those cells when their tile has been stepped. It adds (place, field, value) to the tick's summary if the value has changed, or the tile has gone. One tile owns each cell, so the lists
  of all shards are merged by place, and are the same however the grid is divided. Replicas compare them with the rest.
- The record carries that list, so it is published, replayed and archived as the totals are. That is the change to the wire and to storage: 8 bytes for each change, and nothing for a run with no places.
- `GET /v1/places/NAME?from=T` folds the records into a series, and Python's `run.place(NAME)` makes a table of it. A branch begins with every value, since it has no earlier records.
- An observation may erase an arrival, so that is a series too.
