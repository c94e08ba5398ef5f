# Ticks crawled round cut paths, until both ends were evicted

**How it showed.** `test_fault_cut_paths.py` failed once in `indirect`, on a busy host. After a takeover one worker did not hear another, tick after tick, and 40 s later both were evicted, with a rollback.
A run that passed, on a quiet host, still had gaps of 3.6 and 4.1 s. The simulator shows the crawl with the same cuts. It did not go as far as the eviction,
which we take to be that for a saving that is 36 s in arrears: at 2 s a tick, the lookahead alone puts it there.

**Causes.** No copy was lost for good. Each was only slow to find its way.

| cause | fix |
| --- | --- |
| With forwarding, only the target's group relayed for the first 2 s. In a group of two that is one worker, or nobody. | Others are tried when the group has been. |
| A cut was forgotten after 5 s, while moves take a path in and out of use. | It is remembered for a minute. |
| Relays were tried in the order of their ids, in which machines that are cut off together are adjacent. Every tick began again with the same ones, and the pause doubles. | The order is shuffled, and workers that are known to be cut off come last. |
| A sender never learns which relay has worked. | Cuts mostly go both ways, so it first tries the relay that has brought the peer's own frames. That also shows that the peer runs, and lifts the limit of three. |
| The markers of the second hop waited out a pause that had grown while the forwarder waited. | The pause starts again. |

Twelve simulated machines with those cuts and a repartition each second, in 8 runs of 150 ticks for each column:

| | direct | groups of two | groups of four |
| --- | --- | --- | --- |
| before: runs with a gap over 2 s; the slowest 30 ticks, in ms a tick | 5; 477 | 8; 700 | 8; 600 |
| with the first three fixes | 4; 340 | 8; 688 | 8; 602 |
| with all five | 0; 182 | 0; 209 | 2; 189 |

So the limit of three, which we had suspected, was the smaller part. The last two fixes were not timed apart. A receipt through the relay would also serve paths that are cut in one direction, but needs a message of its own.

**Copies for a frozen machine.** `AFrozenMachineReceivesLittleThatItDoesNotNeed` failed with 4 of 10 other seeds. If the frozen worker had children in the tree of reports, they tried one neighbour after another,
and each passed the copy on. Reports to a worker now have the same relays and the same limit as frames, and three of those four seeds pass.
The rest are three copies from the first sender to notice. To let a relay serve one sender at a time gained almost nothing, and was taken back.
Its twin for routers failed with 2 of 4 seeds, since a hub passed on every probe until its link to the frozen machine was reported stalled. It now passes one.

**Tests.** `CutPaths.AreRelayedRoundPromptlyThoughFramesAreForwardedAndTilesMove` and `Exchange.TheRelayThatHasBroughtAPeersFrameIsTriedFirst`.

**Cost.** A report whose three relays all fail waits 2 s, as a frame does. So does the first use of a cut path if both of its ends guess wrongly three times.
