# An observation of the present fire was refused for room

**Found by** a model that tested rebuilds and replicas.

**How it showed.** A fire filled over half of the workers. A perimeter inside it, which could only free memory, got 400.

**Cause.** An observation ignites all that it encloses, and vetting counted those tiles as new, though the free room was already without them.

**Fix.** Each tile is lightened by the load that the leader's last sample shows at its key. A sample's pieces are taken to be even, so this is an estimate at a fire's edge.
An ignition that is put off to a later tick gets no such credit.

**Test.** `test_a_fire_that_fills_most_of_the_room_can_be_observed_but_not_doubled`.
