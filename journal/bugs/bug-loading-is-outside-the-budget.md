# Loading is outside the memory budget

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** Workers of 52 MiB reached 53 to 60 MiB while a new generation or a crew loaded the saved tick. Workers of 64 MiB and more stayed within their limits.

**Cause.** By reading, `MemoryBudget` counts no chunk. A loader holds up to six, and unpacks each into up to 4 MiB, while the program itself takes 26 MiB of the 32 of headroom.
Relayed frames [have no share either](../versions-of-tiles.md), though no overrun by them has been seen.

**Fix.** While a worker loads, its tiles are held only once, so the chunks get the room of the second copy. A crew's get half of its room. A `Fetcher` keeps to a third of that, since as many chunks are in the job, and are unpacked.
One chunk is always allowed, so workers of under 96 MiB cut smaller ones: a sixteenth of what they have beyond the headroom.

Relayed frames now share the versions' room, and each gets only what the other leaves. Before, the shares added up to nine eighths.

**Tests.** `test_small_workers_load_a_tick_within_their_limit` in `tests/cluster/test_memory_limits.py`, `FetcherTest.HoldsNoMoreThanItsLimitUnlessThatIsASingleChunk` and `MemoryBudget.RelayedFramesGetOnlyWhatTheVersionsLeave`.

The first showed the bug only now and then. With the fix, the script that first showed it peaks at 38 MiB of 52.

**Cost.** Small workers write up to four times as many chunks, and a crew that is short of room fetches one at a time. A worker whose versions fill their room passes on only 2 MiB of frames at once.
