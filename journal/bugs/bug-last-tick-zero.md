# A new gateway could say that the run had one tick

**How it showed.** `/v1/model` gave `ticks: 1`, and the status `last_tick: 0`, after a gateway had lost its first feed, or while
the leader's log was unconfirmed. A supervisor judges by the latter whether the run has finished. Found by the review of b246a04.

**Cause.** The gateway served the last tick once it knew a term, but took it only from a feed that it could use in full.

**Fix.** It takes both from the same feed.

**Test.** `Doubt.ANewGatewayKnowsTheLastTickFromAFeedThatItCannotUse`.

**Cost.** None.
