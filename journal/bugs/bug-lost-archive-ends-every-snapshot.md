# A lost archive ends every later snapshot (open)

**Found by** a model that tested the core.

**How it shows.** Three stores of seven came back empty, and they had held one archive. The run went on and saved. Once no gateway remembered those records, `snapshot` never ended,
`stop` left no `final`, and every node exited with 3. `snapshot --stores` wrote the tick, but exited with 1. No input or saved tick was lost.

**Cause.** A snapshot needs the records of every tick from 0, and a gateway answers 503 for ever for those of a lost archive.

**An untried fix.** Let the log give an archive up, as it does a saved tick, and write the snapshot with a named gap in its records.

**Test.** `tests/known_issues/test_lost_archive.py`.
