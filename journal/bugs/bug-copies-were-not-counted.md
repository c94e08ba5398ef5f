# Chunks stayed short of copies, because the leader counted living stores

It showed in three ways, and the status was silent in each. A store whose disk was dead still sent heartbeats, so its chunks stayed at two
copies. What was written while only two stores had joined never got a third. And a lost store's chunks all went to a home that suited
one of them, so that after two losses all three copies of an archive were on one machine. By reading, an archive with no copy also kept
its stores from ever being retired. Found by the review of b246a04.

There is now one rule. Each heartbeat names the chunks that the store cannot vouch for, and the leader counts each chunk's copies by
machine (`census.cpp`). A chunk gets more homes until three machines that are staying hold it (`custodian.cpp`). A store is not staying
if it has been silent for 20 s, if its disk has failed or hung for as long, or if it is leaving. Nor is it counted on for a copy when it
has fetched nothing for 45 s. After a failed read or write, a store's probe now reads its file back too. `missing_copies` is in the
status, the metrics and an alert.

`custody_test.cpp` has a case for each, and the simulator draws `kill a disk` and demands three stores for each chunk at the end.

The leader goes through all chunks up to eight times a second, which was not measured. `Rehome` now lists chunks, a `Retirement`
leaves their lists alone, and `StoreBeat` names what is missing. A disk that stays full for 20 s has its chunks copied elsewhere.
