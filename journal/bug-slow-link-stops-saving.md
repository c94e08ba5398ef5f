# One link that was far too slow stopped the saving

**How it showed.** One worker of ten had its link capped at 2 Mbit/s. It was evicted within 5 s, but its tiles trickled out for over a minute, and nothing was
saved meanwhile. In a cluster too small for an eviction, that could last for good. Had the machine died, the run would have gone on within seconds.
Seed 201430 of the simulator showed the same at cdf76d8: four workers of five shared a lossy link of 1 MB/s, and each checkpoint took 49 s.

**Cause.** Nothing weighed a slow hand-over against a rollback, and the limit on evictions held even when the saving was at stake. Each tick of the hand-over also paid
for its messages again, and relayed copies and the checkpoint crowded the same link.

**Fix.** The saving has a deadline. `Holdups` adds up, from the heartbeats, how long the run has waited for each path since the saving fell into arrears.

- After 15 s, the leader evicts the fewest machines, and at most half, that were waited for four times as long as any path between the rest, if the rest have the memory.
- Their links then serve the hand-over alone: slices are sized for 8 s or more, the checkpoint makes way, and no frame is relayed to or from them.
- After 36 s, and at least 10 s of hand-over, the run rolls back without them. So a link that is merely slow still costs no rollback.
- A wait for the stores counts against a worker only while the stores keep up and, for an upload, have taken other workers' parts. Our first version asked that only when it judged,
  and evicted four sound machines just after their stores had stalled for 30 s.

**Tests.** The `FarTooSlowLink` scenarios, of which all but the first fail without the fix. The first checks that a hand-over which can end in time is left to do so.
`FullLinks.GetNobodyEvictedForTheTimeInWhichSomeStoresStalled` and `FullLinks.OfTheStoresAreNotBlamedOnTheWorkers` check the last rule.

**Cost.** A link that cannot hand over in time now costs a rollback, and more than a tenth of the machines can be evicted. Ticks of such a hand-over take 8 s or more.
A bulletin lists the machines that are evicted for their links, and a heartbeat has one more flag.

**Still open.** If every worker is behind the same slow link, nobody can take the tiles, and saving takes as long as that link needs. With the fix, seed 201430 tells that story.
