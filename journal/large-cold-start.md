# Starting a thousand machines without all of them

**Problem.** After a power cut any store may have an old disk, and etcd may have gone back with any minority of them. With n witnesses, w of which confirm a write, and r old disks,
a leader must hear n - w + r + 1. With a bare majority that was 999 of 1,000, and some machines never come back.

| option, for 1,000 witnesses | may be missing from cold | may be lost at once with no pause | |
| --- | --- | --- | --- |
| a bare majority | 1 | 499 | |
| five named witnesses | all the others | all the others | three old disks fool them |
| 551 | 51 | 449 | no slack: 997 witnesses could miss only 49 |
| 601, and the reader counts on all of it | 101 | 399 | unsafe as soon as a lost entry has retired a witness |
| **601, and the reader counts on 563** | 63 | 399 | |

The figures are computed, and only the last was built (`witness_quorum.hpp`). The 38 in between cover 61 retirements in entries that the reader lacks.
Two zones of three are a quorum at every size. Below 16 witnesses nothing changes.

**If between two fifths and half are lost,** ticks pause for 20 s, until the leader retires them. It then also retires those that chunks still name, since no checkpoint could free
them before that. Leaving silent stores out of the count without logging it would be simpler, but a reader would then count on a quorum that the writer had not had.

**Folders of format 9** were written with a bare majority. A log that ends in such an entry may have gone on that way, so its reader counts on no more. That needs no flag in the log.
Stores' folders of that format hold no inputs, so `snapshot --stores` does not meet the case.

**Checks.** `witness.pml` has the margin and the older entries. It finds a lost entry if the writer uses a bare majority, or if the reader trusts the margin in an older log.
`simulate --many-stores --log-loss` turns a minority of 20 to 23 disks back with etcd. `ColdStart` and `WideQuorum` in `custody_tests` run on 40 machines, or on 1,000 with `TICKGRID_THOROUGH=1`.
Forty real `node`s on one machine were all killed, and 38 started again. They had saved 79 further ticks 18 s later. The build before was still waiting after 70 s.

**Later.** The margin did not cover every retirement. [The former witnesses now witness each](changing-the-witnesses.md), so the lost are retired only while 563 of 1,000 are left.
