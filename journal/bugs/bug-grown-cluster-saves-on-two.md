# A cluster that had grown to five stores could save on two

**Found by** a model that read the fixes to saving. It was not reproduced.

**How it showed.** By reading: two lasting machines join three, and one of the five then leaves to reboot. A save is announced on two disks.

**Cause.** Only the machines of `all` counted while they were away.

**Fix.** Every lasting store that the cluster file names counts.

**Test.** None of its own. Transcript 392 has the rule.
