# A machine that had been frozen got a needless greeting

**Found by** `OneCoreMachines.AFrozenMachineReceivesLittleFromRouters`, once a later first generation had changed its draw. The machine got 5 more messages than usual, where 4 are allowed.

**Cause.** Three were probes. A neighbour that doubted the link also greeted it, and its answer asked for another, though the link had been up at its own end all along.

**Fix.** An answer asks for one in return only if the link is down at that end too, or the lists of guests differ.

**Test.** That scenario, with the same draw.

**Cost.** None that we know of. The link's next greeting comes when it would have anyway.
