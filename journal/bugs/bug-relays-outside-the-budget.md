# What a worker relayed for others was not counted

**How it showed.** A worker was drained over a link of 1 Gbit/s, with `--cutover pause`. A third worker was sent a copy of the whole
move, and reached up to 127 of its 48 MiB. Found by the review of b246a04.

**Cause.** A relay queued whatever arrived within 80 ms. That bounds the delay, and not the bytes.

**Fix.** A relayed frame counts for as long as a link holds it. A worker takes no more of them once they fill 2 MiB and an eighth of
its free memory. Dropping one is safe, since the original is still on its way and the sender copies it again.

**Tests.** `Exchange.AWorkerHoldsOnlyAsMuchForOthersAsItHasRoomFor`, and `test_a_bystander_of_a_move_stays_within_its_limit`.

**Cost.** A nearly full worker drops part of a large burst that comes faster than it can pass it on, so that burst takes more attempts.
