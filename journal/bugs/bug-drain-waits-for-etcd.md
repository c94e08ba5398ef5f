# A drained worker stayed for as long as etcd was busy

**How it showed.** In an unpaced run whose etcd answered 30 ms late, a worker exited 25 s after it had handed over its tiles.
Found by the review of b246a04.

**Cause.** The leader let it go only on a heartbeat that came while no entry was being written, and one nearly always was.

**Fix.** Only an entry that puts this very worker in a roster holds it back.

**Test.** Transcript 135 fails without the fix.

**Cost.** None.
