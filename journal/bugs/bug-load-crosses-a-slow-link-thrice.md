# A load crossed a slow link up to three times

**How it showed.** `FarTooSlowLink.ThatTheGridNeedsCarriesALoadToItsEnd` failed after an unrelated change. It had failed one seed of six before. A worker behind 15 kB/s needed 2.7 MB, was sent 7.0, and loaded for 485 s.

**Cause.** A load sizes its parts by how long the last one took, and worked that out from its deadline. But the deadline is put off whenever another chunk's part arrives, or another store is asked.
So a part that had taken 15 s passed for an instant one. The parts doubled, outlasted the timeout, and were asked of the next store too.

**Fix.** Each chunk keeps the time of its own last new byte.

| seed | bytes sent over bytes needed, before | after |
| --- | --- | --- |
| 1 | 2.6 | 1.21 |
| 2 | 3.2 | 1.15 |
| 5 | 1.9 | 1.09 |

What is left is the first requests, which are sized for a fast link. We did not make those smaller, since every load on a sound network would pay round trips for it.

**Test.** That scenario now also demands under 1.5.
