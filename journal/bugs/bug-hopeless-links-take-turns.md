# Two machines with hopeless links were dropped in turn

**How it showed.** Two of four machines had links of 30 kB/s or less, and the grid needed the memory of three. They were dropped in turn, with a rollback each time,
and nothing was saved. Found by a second reader of [an earlier fix](bug-slow-link-stops-saving.md).

**Cause.** There were two.

- Every limit on silence counted whole messages. A frame that needed 25 s made its sender "cut off", a part of the saved tick made the stores "unreachable", and a store gave up
  on an upload whose next part needed 4 s. Such verdicts are acted on even if the grid then needs a machine that was evicted for being slow.
- The evicted machine was let back untested because the rest were crowded, and its share grew with time alone, since the ticks were too few to show a symptom.
  The balancer then moved megabytes over both links.

**Fix.** A link now reports a message that is still arriving (`LinkReceiving`), and a worker's heartbeat lists the lanes on which that happens.

- A wait on such a lane counts for a tenth as a silence. It still counts, so that a link which breaks amid every attempt is dropped in the end. For mere slowness
  a machine is dropped only if the rest can do without every slow one.
- A store keeps the uploads of a sender whose part is arriving. We also let a loader stay with a store whose part was arriving, and took that back,
  since sound workers then stayed with the slow machine's store.
- A machine that has held up the saving returns only by passing the probe, or if the run has halted for memory. No link is tried with more while the saving is 15 s late.
- A checkpoint can now get through during a slow hand-over. That save no longer cuts short the doubled time to hand over, which cost `ThatFollowsTheTilesIsGivenLongerAfterEachRollback` a rollback.

With the needed link at 30, 15 or 8 kB/s, there is now no rollback, and the run saves about every 7, 10 or 25 minutes.

**Tests.** `FarTooSlowLink.DoesNotTakeTurnsWithAnotherIfTheGridNeedsOneOfThem` and `ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted` fail without the fix.
`Links.AMessageThatIsSlowToArriveIsReported` checks the report on a real socket.

**Cost.** A heartbeat has one more list.

**A bug in the first fix.** It left all slowness to `Holdups`, which cannot tell apart two workers that wait only for each other, and does nothing while no checkpoint is due.
With one of two workers behind 3 kB/s, a tick took 33 s and nothing was saved. Found by a second reader. Frames, pages and chunks that trickle now have their 25 s again.
`Holdups` too counts such bytes as arriving.
`FarTooSlowLink.BetweenTheOnlyTwoWorkersIsDropped`, `IsDroppedThoughNoCheckpointIsDue` and `IsDroppedIfItTakesLongOverEachPartOfALoad` fail without that.

**Left open, and [mended later](bug-one-slow-link-hides-another.md).** If only the way into one of two workers is slow, the sender is left out first. The slow worker cannot load either, and is passed over, but with `--use-all-workers`
it is soon given tiles again, and the round begins anew. That was so before these fixes too. We tried to blame a worker to which the saved tick trickles, and it did not help.
