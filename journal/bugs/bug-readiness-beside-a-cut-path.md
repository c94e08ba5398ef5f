# A gateway that was cut from one worker was not ready, though it answered some windows

**Found by** the outside audit. It was K85.

**How it showed.** `/readyz` got 503, while a window that lay with other workers got 200. For the first 5 s of the cut it was the other way round.

**Cause.** Such a gateway answered some windows and not others, so neither answer was true of all.

**Fix.** It now answers them all. If nothing has come from an owner for a second after a query's tick is published, the gateway asks it through a store as well, until it is heard directly.
If that store brings nothing for a second, the next is tried. The owner takes the store for a gateway, and so needed no change.

A worker was the obvious relay, but an answer may have hundreds of megabytes, for which it has no room. A store takes chunks of that size anyway.
A link that is only full keeps bringing bytes, so it is not taken for a cut one, and carries no answer twice.

**Cost.** One more message. The first window after a cut takes over a second. An owner that was only frozen may send an answer twice, and a store may hold 64 MiB of answers, and one more.

**Tests.** Transcripts 685 and 686.
