# A slice at a fire's edge ships more than was planned

**Symptom.** Once no spare was kept for a rebuild, `ThinLinks.AFireThatGrowsFastBehindThinLinksMakesNoTickLate` had a gap of 237 ms in its pass with rebuilds. Other seeds fail in the same way with any roster.

**Cause.** A tidying move crossed a patch at the fire's edge in slices of 234 KB each, by the plan. They shipped 33, 0, 0, 937 and 335 KB.
The plan spreads a patch's bytes evenly over its keys, but most of these keys were empty. At 5 MB/s the fourth took 187 ms.

| with rebuilds, simulated | seeds that fail | worst gap, ms |
| --- | --- | --- |
| before | 8 of 24 | 237 |
| tidying is sized by the bytes that are foreseen later | 1 of 4, as before | 216 |
| **tidying takes half of a slice** | 3 of 24 | **672**, which was not traced; the others 203 and 206 |

The test stops at its first late tick, so these are not the worst gaps of whole runs.

**Wrong guess: "the fire grew into the slice."** The second row mended the failing seed and broke another, which is only chance. It was dropped.

**Still open.** Moves for other reasons cut such patches in the same way, and single shipments of 1 MB remain. The cure is for a slice to be bounded by its keys, or for workers to report finer patches along a planned move.

**Later.** A later first generation redrew the test, and it had a gap of 207 ms. A slice of 18 keys was planned at 43 KB and shipped 602 KB, which a profile was allowed to hide: `kMostHiddenBytes` was 1 MiB, or 210 ms of such a link.
It is now 512 KiB, and that draw passes. Profiles of uneven ranges have more pieces, which was not measured. Smaller lumps, and growth after the sample, remain.
