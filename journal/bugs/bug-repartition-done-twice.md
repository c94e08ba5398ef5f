# A repartition was done twice after a takeover

**Found by** a developer, who noted it as a cost of [logging the request](bug-repartition-dropped.md).

**How it showed.** One request led to two shuffles.

**Cause.** The gateway repeated it to the next leader, which did not know its number. And it stayed owed until its move was published, although a sealed move outlives its leader.

**Fix.** Its number is logged with those of the orders, without moving their fence. A new leader [plans no move that is sealed already](bug-repartition-voided-by-the-next-leader.md).

**Test.** Transcripts `repartition-is-done-once` and `takeover-during-a-repartition`.

**Through two gateways** it was still done twice, since each gave it a number of its own. Nothing but its client can tell a retry from a second request.
So the number is now a hash of the `Idempotency-Key`, if there is one, and the map sends one. No message has changed. The test is `GatewayFollows.ARepartitionGoesByTheNumberOfItsKeyAtEveryTry`.
A test on real processes failed without the fix and passed with it. It was not kept, since a busy host can leave it one worker, and so nothing to move.
