# `snapshot --stores` calls folders complete that are all equally old

**Found by** a review of the known limits. No fix is possible.

Let a run lose power at time t, and its stores' folders be copied. In one history it never starts again, and the copies hold every acknowledged input. In another it resumes and acknowledges more.
The command is given the same bytes in both, on a machine that need reach no other. So a doubt would have to be raised for every rescue. Dates do not help, since the manual has the operator copy the folders.
Guarantee 12 therefore asks that fewer than half are old. One newer folder is enough: the furthest is always used.
