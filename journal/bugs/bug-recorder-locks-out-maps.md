# One recorder locked out every map

**Found by** a model that tested the clients and gateways.

**How it showed.** While a client asked for maxima of each coming tick, no other address got an overlapping window of maxima.

**Cause.** A tick's one turn went to whoever bound first, and `min_tick` binds ahead.

**Fix.** A window that needs a turn waits until its `min_tick` is next. Priority then decides.

**Test.** `GatewayQueries.NoMapTakesATurnBeforeItsTickIsNext`.
