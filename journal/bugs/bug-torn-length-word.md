# A power cut between a record of etcd's log and its length word passed for damage

**How it showed.** It was found by reading. If a record begins a sector, its length word ends the one before, and a power cut can keep either
without the other. The member's log then counted as empty. On two members at once that would keep etcd from starting. Found by the review of b246a04.

**Cause.** Any sound record behind a wrong length word was damage.

**Fix.** A length word of zero at the end of a sector is a gap, as any other missing sector of the last write is. The disk is then treated as an
old one. It is still damage if a later write follows.

**Test.** `EtcdWal.ALengthWordThatAPowerCutKeptFromItsSectorIsOnlyAGap`.

**Cost.** None.
