# A frozen machine got copies through up to seven relays

**Found by** `OneCoreMachines.AFrozenMachineReceivesLittleThatItDoesNotNeed`, once the changes for speed had given it another draw. The machine got 4 needless frames, where 3 are allowed.

**Cause.** Each relay passes on one copy before it can notice that the target has stopped. A sender tries three members of the target's group, but knew only those within its own reach. So different senders tried different ones.

**Fix.** Where groups have more than four members, a sender works out the target's whole group, and all prefer the same three.

**Test.** That scenario, with the same draw: 2 needless frames. In a run that rebuilds it also counted the three probes with which the leader takes the thawed worker back. It now limits those apart.

**Cost.** A sender works out the group at each attempt on a stalled link. If the target's paths from all three relays stall too, no sender's stall is hidden for its first 2 s. Neither was measured on real machines.
