# A gateway that is cut from one worker is not ready, though it answers some windows (open)

**How it shows.** `/readyz` gets 503, while a window that lies with other workers gets 200. For the first 5 s of the cut it is the other way round. Found by the outside audit.
`test_a_gateway_that_is_cut_from_one_worker_answers_every_window` in `tests/known_issues/test_stories.py` shows it.

**Cause.** Such a gateway answers some windows and not others, so neither answer is true of all. 503 is the useful one: a load balancer then turns to a gateway that answers all.

**What a fix needs.** Queries and their answers must be relayed by another worker, as frames are. An answer may have hundreds of megabytes, for which a relay has no room,
and a link that is only full must not be taken for a cut one, or it would carry each answer twice. To relay only small windows would make `/readyz` say 200 while large ones fail. It has not been built.
