# Rot in a machine's number kept unlisted machines out

**Found by** a model that tested the operator's tools.

**How it showed.** One bit flipped in one member's copy of a claim. Nothing found it, and once another member was down no new machine got a number.

**Cause.** The scrubber read only the run's keys, and a claim needed a majority of sound copies.

**Fix.** The scrubber checks the claims too, and the member rejoins from one whose claims are sound. Meanwhile a damaged copy counts for the sound one whose value or checksum it still has. One sound copy alone will not do: a member that has lost the key takes any claim, and two machines could share a number. `verify` does not read the claims, and the scrubber does not see rot in the name of their keys.

**Tests.** `Etcd.ADamagedClaimBearsOutOnlyItsOwnSoundCopyAndIsFoundByTheScrubber`.

**Cost.** One more local read for each member every 5 s.
