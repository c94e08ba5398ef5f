# A load over a slow link was sent many times, or never ended (K65)

**Found by** the simulator; the hang by running its scenarios with rebuilding.

**How it showed.** Over 500 kB/s, a worker was sent 75 MB for a load of 13. Over 15 kB/s, a load that the grid needed had not ended after 80 minutes.

**Cause.** A loader asked for 2 MiB of each of three chunks, and for all of it again from the next store after a second of silence. The repeats queued faster than the link carried them.

**Fix.** Parts begin at 64 KiB, double while they come quickly, and halve when they come slowly or not at all. After a silence one part is asked for until a new byte has come. It is not asked for a third time while other parts are arriving.

Smaller parts alone cured the first case, but not the hang. Nor did waiting only while the same chunk's repeats arrived.

**Cost.** A load reaches its full window after three parts, within its first round trips.

**Test.** `SlowLink.CarriesEachByteOfALoadAboutOnce` and `FarTooSlowLink.ThatTheGridNeedsCarriesALoadToItsEnd`.
