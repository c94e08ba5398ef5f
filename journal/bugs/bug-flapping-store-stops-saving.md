# One store that kept crashing stopped all saving

**Found by** a model that tested the stores. It was killed every 4 s, and a checkpoint took 8 s.

**Cause.** Each restart [voids the store's word](bug-saved-on-disks-that-are-gone.md), and each new attempt went to the same stores.

**Fix.** A store that has voided two attempts is left out of the next, wherever the rest of its copyset is a quorum. It fetches its copies afterwards. After a save, or any other failure, it is tried again.

Archives and the founding of a branch had the same fault, and follow the same rule, in `FlappingStores`.

**Tests.** Transcripts 362, 378 and 379.

**Cost.** Each save then takes three attempts.
