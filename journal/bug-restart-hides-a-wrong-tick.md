# A gateway's restart hid a wrong tick from every alarm

**Found by** spin, in [the model of the replicas](spin-model.md).

**How it showed.** A replica computes wrongly, a gateway publishes its tick, and the replica is dropped. If the gateway then restarts, nothing compares that tick with the log's.

**Cause.** Only the gateway's own memory knew what it had published.

**Fix.** It keeps the fingerprint of each unrecorded tick in memory of its supervisor's, and the next process compares those. That takes no message and no disk, so guarantees 25 and 31 are untouched. If the whole machine is lost at that moment, [so is the evidence](bugs/bug-resumed-from-a-doubted-tick.md#what-cannot-be-fixed).

**Test.** `GATEWAY_REMEMBERS` in `replica_agreement.pml`, and `GatewayFollows.ATickThatAnEarlierProcessPublishedIsComparedWithTheLog`.

**A long absence.** A model that read the fix saw that the log keeps fingerprints for only two checkpoints, and that a missing one counted as a match. The gateway now reads that tick from the archive.
The test is `GatewayFollows.SuchATickIsComparedWithTheArchiveOnceTheLogHasForgottenIt`.

**A restart of the `node`** lost the evidence too. That memory now has a name in `/dev/shm`, and a `node` that exits frees its 128 KiB only if every tick has been compared.
It can thus outlast a forced upgrade, or a log that was vouched for without its last input, after which a sound tick may differ. So each mark has a hash of its tick's inputs and builds, and counts only while those are the same.
The tests are `test_remembered_ticks.py` and `GatewayFollows.SuchATickIsNotComparedWithOneOfOtherInputsOrOfAnotherBuild`.

**A reboot** lost the evidence too, until [the marks were synced ahead of their ticks](bugs/bug-reboot-hides-a-wrong-tick.md).

**A restart of `up`** lost it too. Runs of `up` are many, and each that is killed would leave its memory behind in `/dev/shm`. So there it is a file in the run's folder, mapped and never synced.
A disk that hangs could hold up that gateway, but all of that run's etcd is on the same disk.
At first a resume after an alarm could ring it again, since `up` exits before the log has that alarm. So `up` removes the file once it has reported one.
