# An abandoned `trust-log` lost an acknowledged input

**How it showed.** The word lay in a frozen gateway, and its client hung up. Later one disk came back old, and the run rightly waited. The gateway thawed, and the new leader took the word.
Found by a model that tried suspicions from the code on the real programs.

**Cause.** The route did not ask whether its client was there, and the word named nothing that it vouched for.

**Fix.** The word, also that of `forget --trust-log`, is dropped if its client has gone, and names a roll call. Each leader, lapse of etcd and newly started store makes a new roll call, and a leader refuses a word for another.
The commands take the number from the status. A request without one is refused. At first the gateway supplied it, but a request that has lain unread on an open connection cannot be dated.
`drain`, `upgrade` and `repartition` are dropped too if their client has gone. They need no fence, since none can lose anything or undo an order.

**Test.** Transcript `281-word-for-an-earlier-roll-call`, and `test_an_order_that_names_the_last_one_undoes_no_later_one`.

**Cost.** A word that is given just as a store starts is refused, and must be given again. A program that posts the word itself must now read the status first.
