# A trial of the vector reader

Model-written, by a tester that did not write the code. The files have the producers' labels as programs that read their services give them, and are not downloads.

**What broke.** Each is mended, with a test in `test_vector_producers.py` or `test_erasure.py`.

| input | what happened | cause |
| --- | --- | --- |
| roads with `LASTUPDATE`, or OpenStreetMap's `timestamp`, after the start | They never stood: 45 cells for 27. | Any producer's time was also a sign of that producer. Signs are now listed apart. |
| a hull or a buffer of FIRMS's detections | It was lit as one point. | Every polygon with those labels was a pixel. Now only a small one with four corners is. |
| NWCG's lines with `IRWINID` first, or with only a `CreateDate` | They stood from the start. | The first label chose the producer. Now the table's order does. |
| `time_property = "Time (UTC)"`, as the refusal advised | It was lit seven hours late. | The label's zone was not read. |
| a live point up to 64 cells beyond the edge | It was lit at the edge. | Positions were clamped. |
| "IR Cloud Cover" | It was lit. | Any category that began with IR was a fire. |
| a look at distant land, a tick after an observation | Erased fire came back: 4,054 cells for 3,446. | Only the latest observation refuted paths. Now all do, back to the last whole one. |
| an erasing observation, planned or just after a change of leader | It was taken. | [Planned runs are now tried first](partial-observations.md). A new leader had only a checkpoint's totals, and now takes the log's latest. |
| `within` in the tick of an observation with `erase` | It was refused. | Only the tick's last input could say `erase`. |
| a place with no geometry | `places_accept_incomplete` did nothing. | The import refused it first. |
| a CSV with a title or `sep=` | It was refused. | |

A CSV of 100,000 detections took 22.6 s of processor time, and now takes 9.1. GDAL's `items()` looks each label up among all the others.

**What held.** One observation with `within` and embers gives the same arrivals at ticks of 5 and 10 s, and changes nothing if it sees only distant land.
A run of the last release, with a dated and proposed barrier, null geometries, repeated rings and producers' labels in its files and its log, went on to the same burnt cells in every tick.
None of 54 spreadsheet forms of a CSV was misread.

**Left as it is.** A road in a tunnel is a barrier. OpenStreetMap's `width` is read only as a bare number. A radius with a decimal comma is refused.
While a run replays, an observation is weighed against the replayed tick, whose fire may be smaller.
