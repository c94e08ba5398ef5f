# A large observation never got through a slow link

**Found by** a model that checked clients' records.

**How it showed.** At 1 Mbit/s, an observation of 1.7 MB got 503 until the client gave up.

**Cause.** Its first part carries all the others, [for a rehearsal](bug-refused-observation-keeps-its-parts.md). That took longer than a part's 8 s, and every retry sent it all again.

**Fix.** A gateway sends the rehearsal once for each key. The leader keeps the verdict, and the retry gets that.

**Cost.** If the first attempt is lost, the retry is not rehearsed, and a refusal then leaves parts in the log. [That became a bug](bug-retry-skipped-the-rehearsal.md), and the leader now asks for the parts when it needs them.

**Test.** `InputInParts.CrossesASlowLinkOnceThoughItIsRetried`.
