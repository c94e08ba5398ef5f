# A slow disk spent minutes removing files that it had never written

**How it showed.** Found by a sweep of the simulator. With 40 workers and one store whose disk took most of a second for each request, that store
still lacked its copies of the last checkpoint a minute after the run had finished. It had them in memory.

**Cause.** A store [does not write the queued chunks of a dead checkpoint](bug-dead-chunks-written-first.md). But each kept its place in the queue, and the
disk was asked to remove it instead, which took as long. The queue grew for as long as the run went on, and the live chunks were at its end.

**Fix.** The disk is asked to remove only a file that was found at the start, or that it has been asked to write.

**Test.** `StoreTest.SpendsNoTimeOfTheDiskOnDeadChunksThatItNeverWrote` fails without the fix.

**Cost.** None that we know of.
