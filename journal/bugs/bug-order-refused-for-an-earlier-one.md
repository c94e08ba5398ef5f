# `resume` was refused for a pause that came before it

**Found by** a model that checked clients' records against the promises.

**How it showed.** Just after the first gateway was cut off, the command got 409, though no order had come meanwhile.

**Cause.** It took `last_order` from that gateway alone.

**Fix.** It takes the highest that any gateway gives within a second. A frozen gateway therefore delays an order by that much.

**Test.** `test_an_order_names_the_last_one_that_any_gateway_knows`.
