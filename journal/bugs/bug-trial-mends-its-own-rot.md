# A trial mended its own rot

**Found by** CI, in `test_a_member_rots_while_the_leader_is_killed`.

**How it showed.** The damaged member was not set aside in 90 s, during which the trial killed 27 leaders.

**Cause.** Each round flipped the same bit again, so the copy was damaged only in every other round, for about 3.5 s. The leaders' logs report it in terms 2, 4, 6, 8 and 10.
The member's own checks come every few seconds, and we infer that they kept missing it. It was set aside within ten seconds of the last round.

**Fix.** A round flips only the copies that are sound. It still kills the leader and a worker whenever a damaged copy is there, and no limit has changed.

**Test.** The trial itself. We did not force the old failure again.

**Open objections** of a model that read the change. It found the old trial wrong, and the new one as strict, but the cause unproven.

- About 18 checks would hardly all miss damage that was there half of the time, and the rounds were irregular.
- `EtcdScrubber::check` takes a sample that is not answered for a sound one. So leaders that die every few seconds may starve the member's checks, and **the product may be at fault too**. Log each check's outcome, and reproduce that.
- Two reports came within a second, at the end, which the account above does not explain.
