# An input that was refused could be applied

**How it showed.** A leader refused an ignition for lack of room, its answer was held up, and it died. A worker joined, the next
leader accepted the same command, and the client was told 400. Found by the review of b246a04.

**Cause.** Only the leader that gave a refusal knew of it, and only for a moment. Any other attempt with that key was weighed
afresh.

**Fix.** A refusal is an entry in the log, and is told once the stores have witnessed it. Every later attempt with that key and
body gets the same answer. A term in the reply would have mended only the case above: an attempt that is held up before it reaches
a gateway looks just like a deliberate retry.

**Test.** Transcript `71-refused-input`. The simulator's clients check that no refused key is in the log.

**Cost.** The log has a new entry, `RefusedInput`. After adding workers, an input must be sent with a new key. Without etcd or a
majority of the stores, a bad input gets 503 instead of 400. [The log holds only so many refusals](bug-old-refusal-forgotten.md).

**Refusals then grew without bound.** Only an archive on the stores shortens the log. While the stores were full, every bad input
added up to 600 bytes to etcd and to the leader's memory. Now no input is vetted while the log is past 4 MiB and has over 1,024
refusals that are not archived, or while that many wait for an entry, as they can in a finished run without etcd. Clients get 503
meanwhile. `Refusals.DoNotFillEtcdWhileTheLogCannotBeArchived` fails without the first limit; the second has no test.
