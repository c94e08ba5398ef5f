# A trial mended its own rot

**Found by** CI, in `test_a_member_rots_while_the_leader_is_killed`.

**How it showed.** The damaged member was not set aside in 90 s, during which the trial killed 27 leaders.

**Cause.** Each round flipped the same bit again, so the copy was damaged only in every other round, for about 3.5 s. The leaders' logs report it in terms 2, 4, 6, 8 and 10.
The member's own checks come every few seconds, and we infer that they kept missing it. It was set aside within ten seconds of the last round.

**Fix.** A round flips only the copies that are sound. It still kills the leader and a worker whenever a damaged copy is there, and no limit has changed.

**Test.** The trial itself. We did not force the old failure again.
