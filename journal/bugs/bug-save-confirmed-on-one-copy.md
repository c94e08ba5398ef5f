# `save` was confirmed with chunks on one disk

**Found by** a model that tested the stores. One of two stores that had synced a part lost its disk, ten seconds before a slower writer finished.

**Cause.** Every copy of a new manifest counted until its store had spoken, even the third, which had never been written.

**A first fix was not enough.** That trust was given only if the leader still heard every store on whose word it wrote the manifest. A model that read the change saw that a store is missed only after 2.5 s,
and that one which has found its disk empty is still heard. To trust only the stores that a part names would not do either, since each of its chunks may be on another two of the three.

**Fix.** No copy counts until its store has said, after the manifest, that it has the chunk. `save`, `stop` and a run's end wait for two such copies.

**Tests.** Transcripts 361 and 371.

**Cost.** Those three come about a heartbeat, 250 ms, later. `verify` waits for that heartbeat too, and so does an `up` that is interrupted just as its run finishes.

**A bug of that wait**, found by CI. Both waited only if no copy was missing. With one store late or away, an `up` whose reader left in that heartbeat said that its finished run would resume.
The condition is deleted. `test_stalled_reader.py` has the case with a frozen store.
