# A refused observation kept the room of its parts

**Found by** a model that tried the product as an analyst.

**How it showed.** On workers of 96 MiB, an observation was refused after 9 of its 14 parts. Those stayed in every worker, and later inputs found no room.

**Cause.** Each part was vetted and logged before the leader knew of the next.

**Fix.** The first part's command carries the rest, and the leader rehearses them all before it logs any. They are still logged one by one,
since an entry of 4 MiB would hold up the seals.

**Cost.** The later parts reach the leader twice, and are tried twice.

**Two more ways**, which a later tester found. An observation under a key that another input had used was refused only at its last part, since the others have keys of their own.
The gateway now sends only that one. And a gateway rehearsed each key once, so a corrected observation under the key of a refused one went unrehearsed. It now remembers the key with its body.

**Parts that were given up.** The gateway sent the parts one by one, so they stayed if it died or its client left, or if another large input took the room between two of them.
Now [the leader logs them by itself](../inputs-in-parts.md), ahead of all other large inputs.

**Parts that no leader finished** (K16). They stayed if the leader died among them and nobody sent the input again, as after a power cut, or if the fire took the room in those moments.
Now the next other input [has them cancelled](../inputs-in-parts.md#cancelling-parts) before it is weighed. Until one comes they keep their room, so that a retry can go on from them.

**What is left.** Parts that a client sends by hand are acknowledged inputs, and stay like any other (K103). So do those that 3dd28d8b abandoned, whose keys do not name their input. Those of an input that an amendment has dropped stay too, for the undo. An amendment can drop all these.

**Tests.** The two whose names end in `leaves_none_of_its_parts_in_the_log`, `InputInParts.IsFinishedThoughItsGatewayDies`, `InputInParts.LeavesNothingIfAnotherTakesItsRoom`, and `test_abandoned_parts.py`.
