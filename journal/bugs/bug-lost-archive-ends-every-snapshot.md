# A lost archive ends every later snapshot

**Found by** a model that tested the core.

**How it shows.** Three stores of seven came back empty, and they had held one archive. The run went on and saved. Once no gateway remembered those records, `snapshot` never ended,
`stop` left no `final`, and every node exited with 3. `snapshot --stores` wrote the tick, but exited with 1. No input or saved tick was lost.

**Cause.** A snapshot needs the records of every tick from 0, and a gateway answers 503 for ever for those of a lost archive.

**Fix.** `/v1/snapshot/records` goes on after an archive of which every store has said that it has no sound copy. The gateway logs `archive_lost`. The snapshot has all that the run has,
and counts as complete, as a branch's does without the records from before its origin. A stream of those ticks still gets 503. A store that is only away is still waited for, until it is back or forgotten.

The first fix passed over retired stores too. A model that tested it cut three sound ones off for 30 s, and got a snapshot without their records. `ArchiveReader.WaitsForAStoreThatIsOnlyAway` shows that.

The log does not give the archive up, since a disk that has it may yet come back.

**Test.** `tests/cluster/test_lost_archive.py`.

**Cost.** `snapshot --stores` cannot know that no other disk has the archive, and still exits with 1.
