# A gateway that had just been cut off denied what exists

**How it showed.** For 2.5 s after a cut, it answered 404 for an epoch that another gateway had shown, and listed the inputs without the latest. `reference` then gave other ticks
than the client had seen. Found by a tester of the clients.

**Cause.** It answered from its own copy of the log until it noticed the leader's silence.

**Fix.** Before it lists the inputs or denies an epoch, a gateway puts a question in its heartbeat. The leader answers in a feed, once a write that began after the question has been confirmed.

**Tests.** `test_a_gateway_that_has_just_lost_its_leader_does_not_say_what_there_is_not`; `OnlyAFeedThatAnswersALaterBeatIsNews`.

**Cost.** Those answers wait for a write to etcd, and get 503 while etcd or the leader is away. At first they waited for the leader's next write, up to 200 ms, and
`test_unread_answers_of_all_routes_share_one_bound` failed for it. Now a question causes one, and a gateway asks at most a hundred times a second. `GatewayBeat` and `Feed` have a number more, in wire version 12.
