# Oversized input holds up others

**Found by** a model that checked clients' records. Inputs were seconds late, or on a busy host a minute, after one that is far too large.

**Cause.** `find_site_tiles` walks tile by tile, and one batch is tried at a time.

**Fix** (K41). Where the room is large, the site's weight is first estimated by a descent that enters only 16 nodes of each size, which suits a thin line as well as a disc. If twenty such estimates all pass twice the room, the input is refused.
An estimate is right on average, so an input that fits is refused at most once in a million, whatever its shape. Any other is counted as before. With two workers of 16 GiB, a perimeter 480 km across is refused in 0.07 s, where it took 0.57 s.

Counting whole blocks was proposed, but `ignites` says only that a square *may* ignite, so scattered points would have counted as a disc.

**Cost.** One estimate, of under a thousand questions, for an input with wide bounds. An input within a few times the room still takes as long as the largest that fits.

**Test.** `Vetting.AnInputThatIsFarTooLargeIsRefusedWithoutCountingAllThatWouldFit`.
