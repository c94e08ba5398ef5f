# The map stayed with a gateway that was cut off

**Found by** a model that tested the clients and users' own models.

**How it showed.** The page of a paused run said "halted", and Resume always failed, though two other gateways were
sound.

**Cause.** A status without a leader is a 200, and any 200 kept its gateway first.

**Fix.** On such a status the page asks the others. If one hears a leader, the first is asked last from then on. Merely
turning to the next would not do, since any other answer under way would turn the page back.

**Test.** `test_the_page_leaves_a_gateway_that_hears_no_leader`.
