# A retirement lowered the quorum before anybody had witnessed it

**Found by** the simulator, in `--replay 920011778 --log-loss --many-stores` (U1), and then on the real programs by a model that tested the stores.

**How it showed.** One store of four was retired while another's disk stalled, and the other two acknowledged an input. etcd and one of those two went back, and the run published its ticks again without the input.
With the same folders, `snapshot --stores` said `complete` and lacked it. In the seed, 11 of 19 stores acknowledged what a reader of 20 expected on 12.

**Cause.** `ChunkPlacement::retire` took effect with its entry, of which a reader of an older log knows nothing.

**Fix.** [The former witnesses witness every change of their list](../changing-the-witnesses.md), which also has the cost.

**Tests.** Transcripts 520 (four stores, across a takeover), 521 (the seed's twenty), 522 (joiners) and 523, `witness_change.pml`,
and `Custody.ARetirementThatTheFormerWitnessesCannotWitnessWaitsForTheOperator`.
