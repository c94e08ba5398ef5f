# A small input was refused for tiles that were counted twice

**How it showed.** `test_a_random_mixture_while_spares_join` failed once on a crowded host. During a replay, an input of a few hundred cells got a final 400, since "0 KiB are free". Like inputs were taken 0.4 s before and 0.1 s after.

**Cause.** The room for inputs is what the workers' tiles and the reservations of earlier inputs leave. A reservation counts until the oldest heartbeat has passed its tick, while newer heartbeats already count its tiles.
In a replay they can be twenty ticks apart, which here spanned the whole fire. The logs do not have the heartbeats, so this is inferred from their times.

**Fix.** If the reservations that may count twice exceed the room that is left, inputs wait for later heartbeats. Leaving those reservations out could take an input that does not fit. Waiting whenever there is one would delay most inputs of a steady stream.

The estimate still errs towards refusing: by up to half of the room during those heartbeats.

**Tests.** `input_budget_test.cpp`.

## In a pause

An input's tiles were also reserved with its messages, for the tick after its ignition. That one tick lasts as long as a pause at it. Two workers of 96 MiB took a fire of radius 1,088 for tick 6. Paused at tick 6, they refused one of radius 3, with room for "0 cells". Paused at 5, 7 or 8, they took it.
The reservation named tick 7, so the rule above did not see that it counted twice. Tiles and messages now have a reservation each. The test is `tests/cluster/test_paused_at_an_ignition.py`.
