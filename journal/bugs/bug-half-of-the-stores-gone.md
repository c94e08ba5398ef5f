# A run waits for its operator after half of its stores have gone

Fresh simulator seeds found two such stalls at 4a507770. Neither loses data or gives a wrong answer. Both are open.
`test_a_run_goes_on_after_half_of_its_stores_have_gone` replays them.

## Three of six stores are destroyed, with every copy of an older chunk

`simulate --replay 911000071 --routed` destroys three of six stores within 8 s. They held all three copies of one chunk.
The workers still hold that tick, and save it again on the other three. But the new save is never witnessed, and no tick follows.

**Cause.** Three of six are no quorum until the lost ones are retired. `ChunkPlacement::retire` keeps a store that a chunk still needs,
and the older checkpoint stays listed until the new one is witnessed. The rule that breaks this circle asks for a majority of the stores, and half is none.

**What to do.** The status names the three machines, and says to bring them back or to `tickgrid forget` them. [Half of the stores now always wait](../changing-the-witnesses.md),
and `Custody.HalfOfTheWitnessesGoOnOnceTheRestAreForgotten` follows that advice.

## Most lasting machines leave while the other workers are silent

`simulate --replay 910005015 --rebuilds --routed` tells two of three lasting machines to leave. The only worker that stays is then silent for 3 s.
The leader hears only workers that leave, takes that for the end of the whole cluster, and lets everybody go. That word is final, so the worker's return changes nothing.

The run rests on a saved tick. The simulator [starts such a cluster again](../simulated-cluster-let-go.md) only if all its stores were told to leave.
In a copy that does so for a majority of them, the seed passes. We left the simulator as it is, since the operator did not ask this run to end.

**Fix.** A store that stays shows that not every machine was told to go. While the leader hears one, a worker that has fallen silent counts as staying for 20 s.
The run still comes to rest and is saved at once, but nobody is let go. Transcript 641 is the story.

We did not count every silent worker so. A fleet that is taken away loses some machines just before the rest get their signal, and a short grace would then cost `final`.

**Cost.** If some machine stays and a worker has just died, the others are let go up to 20 s later.

**What no fix can change.** If every machine that stays is silent, store and all, the leader hears just what it would if they had died and all the rest had been told to stop. The run then ends, saved, and goes on when those machines are started again.
