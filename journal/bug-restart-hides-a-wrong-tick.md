# A gateway's restart hid a wrong tick from every alarm

**Found by** spin, in [the model of the replicas](spin-model.md).

**How it showed.** A replica computes wrongly, a gateway publishes its tick, and the replica is dropped. If the gateway then restarts, nothing compares that tick with the log's.

**Cause.** Only the gateway's own memory knew what it had published.

**Fix.** It keeps the fingerprint of each unrecorded tick in memory of its supervisor's, and the next process compares those. That takes no message and no disk, so guarantees 25 and 31 are untouched. If the whole machine is lost at that moment, [so is the evidence](bug-resumed-from-a-doubted-tick.md#what-cannot-be-fixed).

**Test.** `GATEWAY_REMEMBERS` in `replica_agreement.pml`, and `GatewayFollows.ATickThatAnEarlierProcessPublishedIsComparedWithTheLog`.

**A long absence.** A model that read the fix saw that the log keeps fingerprints for only two checkpoints, and that a missing one counted as a match. The gateway now reads that tick from the archive.
The test is `GatewayFollows.SuchATickIsComparedWithTheArchiveOnceTheLogHasForgottenIt`.

**What is left.** A restart of the gateway's `node` loses the evidence too. A mapped file would keep it, but a stuck disk would then hold up the ticks.
