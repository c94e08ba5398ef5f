# A tick was saved on two disks while a third could take it

**Found by** a model that tested the stores, on the real programs. With three lasting stores and a spot machine whose disk stalled, a tick was announced on two disks while the third lasting store was idle.
With three stores, `save` was confirmed 3.5 s into a stall of one (U4). Losing the other two disks then gave the tick up.

**Cause.** Two rules decided when two copies do. `count_copies_wanted` left out a store that had been silent for 2.5 s or was named as slow, which takes 3 s.
`lacks_copies` gave up on the copy that was assigned after 5 s, and never asked whether another store could take it.

**Fix.** One rule replaces both: a chunk with two copies waits while any other machine is left. A machine is not left if

- its store is full or leaving, or has been silent or hung for the 20 s after which the run does without it; or
- it has owed this copy for those 20 s, and takes in nothing, is named as slow, or is far slower than the first two were. This holds only with under five lasting stores, since two of five are a minority.

A store that has not been asked is always left, so the announcement waits for the copy's new home.

| option | |
| --- | --- |
| Wait for as long as bytes arrive | not built again. It [stopped the saving for 40 minutes](bug-saved-on-two-disks.md) behind links of 8 and 15 kB/s |
| Count 20 s for each save | A model that attacked the fix put one store of three behind 1 Mbit/s. SIGTERM then needed three announcements in a row, outlasted the grace, and left no `final` |
| Pass a stuck store over until it has caught up | not built. Behind full links it never would |
| **Pass it over for 20 s after it was last stuck** | both scenarios with very slow links keep their limits |

**Cost.** With three stores, saves are announced up to 20 s later when one dies or stalls, where they were 2.5 to 5 s later. `save`, `stop` and the end of a run wait as long. Ticks and inputs do not.
Beside a store that is heard but takes no chunks, about every second save takes that long. With four stores, a copy that is that late on both others is now done without even if neither is named as slow.

**Tests.** `ThirdCopies.AreAwaitedWhileADiskStallsOrAStoreIsSilentForUnderTwentySeconds`, `.GoToAnIdleStoreIfTheirOwnStalls` and `.AreDoneWithoutOnceTheStallHasLastedLonger`.
Transcript 475 demanded the old behaviour, a confirmation on two disks within 6 s. It now forbids one for 19 s, and demands it within 21.
