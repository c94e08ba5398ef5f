# A checkpoint that was never announced halted the run

**Found by** a model that checked its record of clients' requests under faults.

**How it showed.** Two machines of five lost power while a checkpoint awaited its third copies. The run waited for them, and so did `snapshot`, though the saved tick was whole.
The status called the newer tick saved, and later given up.

**Cause.** Recovery and the gateway took the newest manifest in the log, announced or not, and gave it up only once every store denied having a chunk.

**Fix.** If a generation must load, the newest checkpoint is unannounced and has a chunk on no store that is up, and the announced one is whole, the run goes back to the announced one.
A gateway offers no checkpoint beyond the announced one. The status calls only an announced tick saved or given up.

**Rejected.** Always resuming from the announced tick would replay more, and faults that recur could keep the run from ever saving.
A chunk with three silent stores is still waited for, since it may have been announced in an entry that etcd has lost.

**Test.** Transcript 391.

**A check was changed.** The simulator forbade giving up any logged checkpoint that has its copies. Where saves await three copies, it now allows that if no client was told of a later saved tick than the one that remains.
