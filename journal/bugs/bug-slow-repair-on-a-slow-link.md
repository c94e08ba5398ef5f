# A store on a slow link was over a minute late with its copy of the saved tick

**How it showed.** In seed 101394 of the simulator, at cdf76d8, one store was behind a link of 1 MB/s that lost packets. A minute after the last tick, it still lacked three of
the seven chunks of that tick, which had only two copies meanwhile. Found by a sweep of the simulator.

**Cause.** It spent a third of that time on the checkpoint before, whose chunks it had begun to fetch first. It also had just one part of 16 KiB in flight from each source,
since on such a link a second part looks like a queue. Each lost packet then left the link idle.

**Fix.** The chunks of an older checkpoint make way for those of a newer one, unless these are out of reach, and keep the bytes that have come. A chunk of a checkpoint that has been
missing for 10 s may have 64 KiB in flight. With both changes, and not with the first alone, the seed passes on that commit.

**Tests.** `Fetcher.ChunksUnderWayMakeWayForANewerCheckpointAndKeepTheirBytes` and `Fetcher.ACopyThatHasLongBeenMissingIsAskedForInSeveralPartsAtOnce`.

**Cost.** The checkpoint before is repaired later. An overdue repair can queue 64 KiB from each source on a link, which is 5 ms at 100 Mbit/s.
