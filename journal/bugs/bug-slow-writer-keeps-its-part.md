# A replica behind a slow link held up the saving, though its partner could have written

**How it showed.** In seed 432409 of the simulator, at 168fd69b, the only shard's checkpoint took over a minute.

**Cause.** A slow writer is evicted only if other parts have shown that its stores work. With one shard there are none.

**Fix.** If the saving is 15 s in arrears, and waits for one writer whose stores keep up but are not proven, the checkpoint is ordered again from its partner. Nobody is blamed.
The partner writes for the rest of the generation, and is left to finish if it is slow too.

**Test.** `Replicas.ThePartnerOfASlowWriterIsTried`, in which a save comes 20 s after the order, where none came within 35 s.

**Cost.** If both are slow, or the stores' links are, one checkpoint in each generation loses 15 s or more of uploads.
