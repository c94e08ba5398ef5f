# One link that was far too slow stopped the saving

**How it showed.** One worker of ten had its link capped at 2 Mbit/s. It was evicted within 5 s, but its tiles trickled out for over a minute, and nothing was
saved meanwhile. In a cluster too small for an eviction, that could last for good. Had the machine died, the run would have gone on within seconds.
Seed 201430 of the simulator showed the same at cdf76d8: four workers of five shared a lossy link of 1 MB/s, and each checkpoint took 49 s.
Found by the outside audit and by the review of b246a04.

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

**What the first fix got wrong.** Each of these has a scenario, which fails without its correction.

- A rollback could cost far more than the wait. With `--checkpoint-every 0`, a last tick that needed a minute to save was computed again from tick 0. The run now waits
  for at least as long as it has worked since its last save. (`FarTooSlowLink.IsWaitedForIfARollbackWouldCostMore`)
- The rest were taken to fit if they did so with the help of a machine that had been evicted before. Two slow machines then took turns, with 15 rollbacks in one run.
  Now the rest must fit without leavers, and without machines whose links have lately been slow. (`IsKeptIfTheGridWouldFitOnlyWithAnotherThatIsEvicted`)
- A sound neighbour was evicted with the slow machine for having waited for it, or neither was if the rest could not spare both. A path no longer counts against
  one end once the other stands out. The same scenario shows that.
- A fault that follows the tiles cost a rollback every 28 s. Each one that leads to no save now doubles the time to hand over. (`ThatFollowsTheTilesIsGivenLongerAfterEachRollback`)

Two machines with links of 30 kB/s or less [still took turns](bug-hopeless-links-take-turns.md), and [a shared link](bug-shared-link-half-used.md) was badly used.

**Culprits that are found late.** They were given 10 s to hand over even if the saving's deadline had long passed. `FarTooSlowLink.IsDroppedBesideAnother` showed it,
with 61 s against its 60, once the stores' new messages had changed its seed's story. Over 60 seeds, 8 took over 60 s at 897f3e2 (at worst 96 s), and 7 with those messages (76 s).
The 10 s now begin no later than the deadline, and 2 seeds are left, at 65 s. We have not traced those.
We measured that with the rule applied to every rollback. That undid the growing patience for a fault that follows the tiles (four rollbacks where three are allowed), so it applies only to the first.

**A second culprit behind the first.** The same scenario failed again when other changes altered its story, as did 5 seeds of 30. Most of the rest took 57 to 66 s from the start, where 68 s is the limit.
A print of the waits showed three causes.

- The machines were ranked once. The slowest machine's sound neighbour had waited for it so long that it ranked above the second culprit, and ended the search. Each round now leaves out the paths of those already found.
- The second culprit's bytes mostly pass while the run waits for the first: it had 7 s of waits against 13 s. So it was too long for the first to stand out, and too short for its own floor of 12 s.
  The floor is now 6 s for a further machine that stands out. Without that last condition, a sound neighbour was evicted too in 3 seeds of 40.
- Once one culprit was named, the search stopped, and the other needed a rollback of its own. The search now goes on until the rollback.

We measured these only together. Of 60 seeds, 52 now save at 53 or 54 s, just after the deadline's rollback, and one fails. In that one, seed 18, the second machine had been waited for only 5 s by the rollback.

**A crawling checkpoint was begun again after a quarter of an hour.** `ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted` failed in 2 seeds of 4. About 1.4 kB/s counted as progress, in parts that grew to 100 kB,
so the 128 KiB that each timeout asks for sometimes came late. We first suspected that the stores discarded the uploads, but they did not. A checkpoint may now pause for as long as it has made progress,
and 16 seeds of 16 pass. The price is that a long checkpoint which really is stuck is given up later, unless the probe or a lost quorum shows it first. `SharedSlowLink.MayCrawlForAsLongAsItsCheckpointHasMadeProgress` tests it.

We also tried to start the timeout only when the checkpoint's tick is reached. The first attempt then survived, and spent 20 minutes on a tick from just after the cap, so 4 seeds of 10 failed. We took that back.
