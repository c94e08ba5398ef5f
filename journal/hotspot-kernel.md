# The hotspot kernel does all its rounds

## The problem

Time to finish is compared with yardsticks that do "the same work", and most of that work is `mix`, repeated `rounds` times.

## What we did

One round is a chain of two multiplies and three shift-and-xors, about 26 cycles long, on which a processor could
start far more than it can finish. The kernel takes 8 vectors through the rounds side by side (the yardsticks take one
row, which is 4 with AVX-512), and prefetches the next tile while it does. The model is compiled for SSE2, AVX2 and
AVX-512 by flattening it into three functions, which, unlike `target_clones`, also works under ThreadSanitizer and can be
forced down with `TICKGRID_SIMD` to test that all three agree.

`reference` on valleys-8m then took 8.4 s against `ceiling`'s 12.0 s on one thread (one run each). **That gain is the
model's, not the runtime's**: the same change would speed up the yardsticks. Ratios against them should be read with that
in mind; light-120m, with one round, shows the runtime's own cost best.

That was on an Intel Xeon. On the AMD EPYC of the benchmarks the gain is gone: 7.08 s against 7.16.

Two later changes took one Xeon thread's first 400 ticks of valleys-120m, with AVX2, from 26.1 to 23.2 s, together with
[the runtime's](one-machine.md). A batch is now 8 rows of one vector instead of one long row, so that fewer cells beside a front go
through its rounds for nothing. And a tile that is wholly active and of one fuel is stepped without masks.
On the AMD EPYC, `reference` now takes 6.1 s over valleys-8m, and `ceiling` still 7.1 (two runs each).

## What we declined

Consecutive rounds collapse. `v ^= v >> 16` is its own inverse, so the last step of one round cancels the first of the
next; the two multiplies that then meet are one multiply by their product. A round becomes 3 operations instead of 8, with the
same bits. But `rounds` exists to stand for the cost of a real model, so using this would only make every
scenario cheaper than it is meant to be, and every figure incomparable. The kernel does each round in full.
