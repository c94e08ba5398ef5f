# A slow link outlasts the simulator's patience (open)

**How it shows.** At 6c6397a, seeds 3000388, 3010501 and 3024525 fail `progress`, which allows 60 s after the last new tick. Found by a sweep of the simulator.
None is stuck: given longer, each passes. In each, one machine's link carries 1 MB/s for good. It loses a tenth of its packets in the first two below, and a hundredth in the third.

| seed | what is late | done after the limit by | why |
| --- | --- | --- | --- |
| 3024525 | the last checkpoint | 36 s | The worker that holds the grid is behind that link, and the checkpoint has 29 MB. The link is full: two copies and the answers to queries take a third each. |
| 3000388 | a store's copies | 4 s | The store has 33 MB to fetch, and only the last 49 s to do it in. It gets 0.6 MB/s, since it has 64 KiB in flight from each source, and each lost packet stalls that for 200 ms. |
| 3010501 | a store's copies | 9 s | The store gets 0.3 MB/s of its machine's link. The rest carries parts that two workers there asked for while they loaded: they were sent 103 MB for shares of a checkpoint of 14 MB. |

The first is the link's own limit. The second is the price of a window that keeps out of the ticks' way. The third is waste. A worker that loads asks for 2 MiB of a chunk at a time, in parts of 512 KiB.
If no whole part comes within one to five seconds it asks the next store, and what it asked of the first still arrives. `tests/known_issues/test_simulated.py` shows the last two.
3000388 now has another story and passes, but an overdue copy is still asked for at only about 0.6 MB/s.

**What a fix needs.** The worker could stay with a store whose bytes are still arriving. But it cannot tell whose link is slow, and would then stay with a slow store for minutes, where it now leaves in a second. It has not been built.
