# A checkpoint whose bytes were arriving was begun again

**How it showed.** In a seed of the simulator, all workers were behind one lossy link of 1 MB/s. After 40 s their checkpoint was given up as making no progress, and the
21 MB that had arrived were thrown away. Found by a sweep of the simulator.

**Cause.** Only a whole chunk at two stores counted as progress. Eight streams of chunks of 4 MiB shared the link, so each chunk took longer than that.

**Fix.** A heartbeat says how many bytes of the part have reached a quorum of their stores, and counts those that are sent again only once. A further 128 KiB is
progress too, as long as the stores keep up. If they do not, other stores are tried as before.

**Test.** `SharedSlowLink.IsLeftToFinishItsCheckpoint` fails without the fix. Its last tick is now saved after 155 s, where it took 218.

**Cost.** A heartbeat has one more number. The saving still takes as long as such a link needs, which in that seed was over 80 s for the two copies that crossed it.
[Later fixes](bug-shared-link-half-used.md) made better use of such a link.
