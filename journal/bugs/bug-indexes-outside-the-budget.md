# Scattered tiles and messages took a worker beyond its memory

**How it showed.** With no fault and no query, Life with one tile in each block took 573 of 512 MiB. Small fires whose embers flew far
took up to 421 of 256 MiB. Found by the review of b246a04.

**Cause.** The budget weighed tiles and messages, and not what keeps track of them. A block's entry in the index is 1.1 KB, and surveys
and snapshots copy it. A message that is alone in its block needs about ten times its size in indexes. Part of that was set aside, but
only after the step that had built it, and surveys and overflows built it all again.

**Fix.** Each tile, block and batch has a weight that includes its indexes, and is charged when it is made or received
(`Tiles::weight`, `weight_of_batch`). Limits, profiles, overflow reports and the vetting of inputs all use those weights. Surveys and
overflows add up the messages without building an index.

**Tests.** `test_scattered_fires_keep_a_worker_within_its_limit`, `test_scattered_tiles_keep_a_worker_within_its_limit`,
`Exchange.ScatteredMessagesTakeRoomForTheirIndexes` and `Vetting.TilesInBlocksOfTheirOwnNeedMoreRoom`.

**Cost.** The weights allow for the worst moment, so a run whose messages nearly all go to blocks of their own asks for more memory than
it mostly uses. One with 1.6 million such messages in a tick peaked at 255 MiB on four workers of 256. It now halts on four of 330, and
runs on four of 400. The loads in profiles and manifests are a little larger than the tiles' own bytes.
