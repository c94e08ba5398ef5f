# The search for a lost chunk missed copies, and could wait without end

**How it showed.** Found by a sweep of the simulator, in three forms. Each time, all the stores that the log listed for a chunk had lost it, and
another store that was up still had a sound copy.

- That store was retired and had yet to exit. It was not asked, and the saved tick was given up. A store that could not write, or was restarting, was not asked either.
- One of the listed stores was gone for good. The search began only when all of them had denied having the chunk, so the run waited for ever.
- The chunk was an archive. Those were never sought, and its ticks' records stayed out of reach.

A second reader found a fourth. A store that died during the search was waited for without end, and the status did not name it.

**Cause.** [The search](bug-unlisted-copy.md) worked by listing the chunk on other stores in the log. That made each of them a home of the chunk, for
which the run waits. So it was kept to the fewest cases, and to stores that are fit to be homes.

**Fix.** The search no longer goes through the log. Whenever no listed store can supply a chunk of the saved tick or an archive, the leader
asks every other store that it hears, whatever its standing, to check its file. Only one that has a file is then listed. A store that is leaving is not let go
before it has answered. A tick is given up when its own stores have all denied having a chunk, and each other store has denied it too, or has been
silent or hung for 20 s.

The run still waits without end for a store that is listed for the chunk, since that is known to have had what may be the last copy. The status now names
the stores that it waits for.

**Test.** Transcripts 160 to 163, and `Custody.AStoreThatDiesInTheSearchForALostChunkIsNotWaitedForWithoutEnd`. All fail without the fix.

**Cost.** A tick that really is lost is given up as much as 20 s later if some other store has just died. The leader now sends `ChunkRequest`s, but no message has changed.

## A store that was retired in silence

**Found by** a review of the known limits. Once a silent store's copy had been replaced, the chunk ceased to name it. If the three other copies were then lost, the tick was given up while that store was only away.

**Fix.** The saved tick goes on naming a lasting store that is silent, until it is heard again, or forgotten, or the next tick is saved. The store is retired as before, and `verify` does not count on its copy.

**Test.** Transcript 374. `Custody.ACopyThatIsNoLongerListedSavesTheTick` had made its unlisted copy by pausing a store. It now makes that store's disk fail for a while.

**Cost.** After the loss of all three other copies, the run waits for that machine, or for `forget`, where it used to replay.
