# Answers were sent again while they were on their way

**How it showed.** A paused run behind a link of 100 Mbit/s soon gave only 503 to one client that asked for one large window at a time.
Found by the review of b246a04.

**The cause.** The gateway repeats a query until its rows have all come, and a worker at rest answered each repeat in full, behind the first copy.

**The fix.** A worker remembers which rows it has sent for its tick, and sends them again only after their link has broken.

**The test.** `AnAnswerIsSentAgainOnlyIfItsLinkHasBroken`.

**The cost.** A worker remembers up to 4,096 requests.
