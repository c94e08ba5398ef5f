# A minority of full disks stopped a cluster of 16 stores for 20 s

**Found by** a model that compared the documents with each other.

**Cause.** From 16 stores on, the quorum is about three fifths. With seven full disks of sixteen there was none, and a store that cannot write was retired only after 20 s.

**Fix.** If a majority is able but is no quorum, the stores that say that they cannot write are retired at once. It is the entry that used to come 20 s later. They are listed again when they are well.

**Test.** Transcript 375.

**Cost.** If so many disks fail only for a moment, their chunks are given further homes that they would not have needed.

**Open again from 20 stores on** (K153). [A change of the witnesses](../changing-the-witnesses.md) now needs as many of the former ones as a reader counts on, which is twelve of twenty. So nine full disks of twenty halt the run, where 3dd28d8b went on.
With a bare majority, spin finds a lost input. Guarantee 14 was weakened to fit, and has its old words again. A store with a full disk could witness in room that it has set aside, which is untried. `tests/known_issues/test_full_disks.py` shows it.
