# One legal query killed a worker, again after each rollback

**How it showed.** With a model of eight doubles for a cell, a GET of 2048 x 2048 cells ended its owner, 12 times in 20 s.
Found by the review of b246a04.

**The cause.** An answer was limited in cells, and a message on a link in bytes.

**The fix.** An answer is also limited to 256 MiB of rows, by the gateway and by each owner, and a `static_assert` ties that to the link's limit. A larger
one gets `window-too-large`.

**The test.** `WideRows.NoOwnerMaySendMoreThanALinkCarries`.

**The cost.** With fields of over 56 bytes for a cell, an answer holds fewer than 4,194,304 cells, even if it has several owners.
