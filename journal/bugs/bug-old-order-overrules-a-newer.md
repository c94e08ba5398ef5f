# An abandoned pause overruled a confirmed resume

**How it showed.** A gateway was cut off for 2 s with a pause in hand. Its client hung up, and had a resume confirmed elsewhere. When the link came back, the run paused.
Found by a model that checked clients' records against the promises.

**Cause.** `Commands::advance` repeated the order without its client, each time with the newest position of the log, so `IntentKeeper::is_outrun` let the next repeat through.

**Fix.** An order's position is set once: by the client with `after`, or else by the gateway as it reads the order. The leader refuses one that would undo a later order.
One that asks for the present intent passes, since a retry is outrun by its own first try. The repeats end when the client goes.

**Test.** Transcript `280-repeat-of-an-outrun-pause`, and `test_an_order_that_names_the_last_one_undoes_no_later_one`.

**Cost.** The commands read the status before an order. An order without `after` gets 503 from a gateway that is behind. It is not 409, since the client may have done nothing wrong, and clients retry a 503.

**What is left.** An order without `after` that is held up on its way cannot be dated.

**Repartitions, drains and upgrades** got `after` later. Any order of which their sender did not know outruns them, unless they ask for what holds already.
A repartition moves the fence too, or its retry would be obeyed again. It does so in a member of its own, `repartition_entry`, since it must not outrun a pause.
A drain at first did not move it, so one that was held up could follow a later one. Now it does, and `tickgrid drain` asks again if drains that are given at once outrun each other. `up` sends its own upgrade without a fence, since a client's pause would make it fail.
The test is `test_a_late_repartition_or_drain_is_refused_and_a_retry_is_not_obeyed_twice`. It showed at once that the gateway dropped the key of an order that had `after`.
