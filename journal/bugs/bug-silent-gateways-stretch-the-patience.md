# Python's `ticks()` gave up late if several gateways were silent

**How it showed.** With a patience of 60 s, one gateway that heard no leader and three that never answered, it raised after 93 s. Found by a tester of the clients.

**Cause.** The search for a gateway that hears a leader gave each its share of the whole patience, however little was left.

**Fix.** Each gets what is left, and at least a second.

**Test.** `test_silent_gateways_do_not_stretch_the_patience`.

**Cost.** None.
