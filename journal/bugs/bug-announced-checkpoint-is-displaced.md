# A checkpoint could be announced by the entry that dropped it

**Found by** a model that tested the core, by reading.

**How it showed.** With two replicas, the save before a new pairing does not wait for the last checkpoint's third copy. If that copy was heard of in the same 10 ms, one entry had the new manifest and then the old one's announcement.
The log kept the checkpoint before both, and the stores deleted the one that clients had just been told was saved. Its successor might have only two copies.

**Cause.** A manifest displaces a checkpoint that has not been announced, and the announcement was the later change of the entry.

**Fix.** The announcement goes before the manifest.

**Test.** Transcript 701.

**Cost.** None.
