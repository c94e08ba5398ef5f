# Three small ways in which a slow link misled the leader

Changes to the timing of saves made a seed and two scenarios fail. Each had a cause that was there before.

| how it showed | cause | fix |
| --- | --- | --- |
| Seed 1308: a sound writer was evicted | Its copyset had two stores, and one restarted at another address. The leader doubted its log, so it drafted nothing, and noted no trouble with the stores. | A writer is blamed only while its stores keep up. |
| `SlowSpare.CostsOneRollbackAtMostIfItIsTheHeir`: the slow heir was named too late | Its link test had been begun by the judge of long waits, and so took ten probes and not five. | Each judge counts the failed probes against its own number. |
| `SlowPair.GetsNoSoundNeighbourEvicted`: only one of two slow machines was named | A report held up a slow worker's heartbeats to the leader, but not those to the standby. That took over, and knew none of the evidence. | A standby leaves out the workers that say that a frame has long been arriving. |

**What is left.** The last scenario failed for 17 seeds of 40, and now fails for 7, though not for its own. In those, sound machines are named as well.

**Tried in vain.** The standby remembered for 2.5 s whose heartbeats had trickled, but it had heard these steadily. And a replica that lags only because it awaits frames
had its link tested, in place of being evicted. On the tree before ticks were computed ahead, not evicting such a replica left 5 seeds of 40. On this one the same 7 failed.
