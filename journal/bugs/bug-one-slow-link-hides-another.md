# Waits alone blamed the wrong end, or one slow link of two (K34, K35)

**Found by** a model that audited the promises, and a second reader of an earlier fix.

**How it showed.** With two very slow links, the second was named only after a rollback without the first, and nothing was saved for over a minute. Of two workers, the sound one was dropped again and again.

**Cause.** A wait has two ends, and the run waits only for its slowest link.

**Fix.** After a wait of 3 s with the saving in arrears, `PathWaits` has the links of its 16 chief suspects tested. A failed test never causes a rollback. It decides who leaves in one that the waits have caused, and counts only if at most half have failed.

Two more faults showed on the way. A run left on one machine measured no traffic, so the probe for a return was empty, and any link passed it. And a probe to the leader's own machine crossed no link, so it now goes to another machine's store.

**Cost.** Up to ten probes for each suspect, each of at most half a tick's bytes.

**Test.** `Eviction.TwoUnequallyHopelessLinksStopTheSavingForUnderAMinute`, `FarTooSlowLink.BetweenTheOnlyTwoWorkersIsBlamedOnItsOwnEnd` and `tests/faults/test_fault_one_way_trickle.py`.

**A spare hid too.** In a run that rebuilds, the slower machine's worker was taken for dead, and came back as a spare. Nobody waits for a spare, so its link was not tested, and the rollback that evicted the
first machine gave it tiles. Its own eviction took 22 s more. That scenario failed with 7 seeds of 9. Spares are now tested after the suspects, within the same 16, and all 9 pass.
We also thought of not waiting 10 s for a hand-over from a culprit that has not even loaded. That would only have hidden the second rollback, and is untried.
