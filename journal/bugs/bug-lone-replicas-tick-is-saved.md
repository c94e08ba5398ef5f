# A lone replica's wrong tick was saved, and its snapshot passed `verify`

**Found by** spin, and on the real programs by a model that tested the operator's tools. It was K3.

**How it showed.** One replica of a pair is dropped, and a bit flips in the other. Its ticks were saved with no alarm, and `verify` called their snapshot sound.

**Cause.** Nothing computed those ticks a second time. [Earlier attempts](bug-resumed-from-a-doubted-tick.md#what-could-be-fixed-and-is-not) rolled the run back, which a second replica is there to spare.

**Fix.** If any shard has had one replica since the saved tick, the next manifest waits for a second computation.
A crew loads the saved tick, and replays the whole grid up to the checkpoint's, beside the live ticks. If its summary differs from the record, the alarm withdraws every tick after the saved one.

| option | |
| --- | --- |
| Replay only the lone shard | It needs its neighbours' sent messages and the past tables. Every run with two replicas would keep those, in the room that a replica has for its partner |
| Check after the save, and withdraw it | The checkpoint before is released by then, and clients would have been told |
| **Replay the whole grid as one shard** | It needs no log and no table, so it is a rebuild's replay with nothing lost. It costs nothing while all shards are pairs |

The crew is the fewest workers that can do it in a second without making a tick late. Replicas of pairs come first, since no tick waits for one of them, and the lone replica last.

**Where it cannot be afforded** the save goes on, and the leader logs `save_unchecked`. That is so if no crew of up to 32 workers can spare three times the grid, or the time of a replayed tick in each period,
or would need over 2.5 s, or over 1 s while the ticks rest on the save. It is also so after three failed attempts, or 5 s. With 10 s, a crew of ten one-core machines that replayed in lockstep beside their ticks kept the simulated save beyond its limit.
To wait would stop the saving of a full cluster for good: [the guarantees conflict there](bug-resumed-from-a-doubted-tick.md#whether-the-guarantees-conflict).
The manifest then has `is_unchecked`, and so has every later one, in branches too. `verify` computes such a snapshot again from tick 0. It says `UNKNOWN` if the grid does not fit, or if a forced upgrade has mixed two models.

**A lone replica vouched for itself**, as a model that tested this fix found. With no pair left it was the whole crew, and a bit that flipped in its code spoiled both computations alike.
Such a check still finds a passing fault, but its manifest is now marked as unchecked. So is that of any crew with a worker that has not been in its pair since the saved tick.

**Cost.** While a shard has one replica, each tick is computed once more, the saved tick is loaded once for each save, and a save may wait up to 5 s. A run that is paired anew rests up to a second longer.
`verify` of an unchecked snapshot takes as long as `reference`. A manifest with that mark has storage version 15.

**What is left.** The wrong tick is still published before the alarm, which [no design avoids](bug-resumed-from-a-doubted-tick.md#what-cannot-be-fixed) unless the ticks wait.
At billions of cells no crew is quick enough, so such saves are unchecked. Only a replay of the lone shard alone could change that, and it is not built.
`verify` of a run's folders does not compute anything again.

**Tests.** `test_no_wrong_tick_is_saved_once_the_sound_replica_is_dropped` and `test_verify_computes_a_snapshot_again_that_rests_on_a_lone_replica` in `test_doubted_ticks.py`, and `SaveCheck.*` in the simulator.
`RECOMPUTE_BEFORE_SAVING` in `replica_agreement.pml` is its model.
