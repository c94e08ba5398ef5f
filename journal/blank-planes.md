# A tile's last planes may be blank

## The problem

Santa Ana had two gaps of just over 200 ms. 95% of its cells hold only smoke, which uses 2 of their 13 bytes. Yet in each tick all
13 were fetched from memory and hashed, and each checkpoint and each frame of the map read them again. In a profile of `reference`,
the model's step took 31% of the time, the digest 15%, and sorting mail 18%.

## What we did

CPU time of the first 330 ticks at 1 m, to 37 million cells, in one process. One run each on a busy machine; the totals are the same.

| version | s |
| --- | --- |
| before | 19.4 |
| the model may call a tile's last planes blank: they are not fetched, hashed or read for a copy or a map | 15.3 |
| **and each puff of smoke goes to another row of its tile** | 10.7 |

The first version also inlined the comparison of letters, and sorting then took 28%. Comparing was never the trouble. A tile's 64
puffs all went to its four corners, so the counting sort by rows left them to an insertion sort. A puff names its node anyway, so
it can go to any cell.

## Options that we did not build

- **A digest for each plane,** renewed only for planes that were written. It would serve burnt ground under smoke too, but needs
  a list of digests in every tile of every model.
- **Tiles of two sizes.** That would also give back the 2 GB of zeros, but slabs, parcels and the balancer all count on one size.

A model that calls a plane blank wrongly would lose those values when its tile moves. `tickgrid check` looks for that.

## What else could make a tick long

We suspected page fetches after a move. With 6 workers and 10 million cells each, more than in the benchmark, the gateway noted no
slow tick in 450, through moves and checkpoints. The whole run, unpaced on only 10 workers, had its five longest gaps
(110 to 146 ms) each during a move and a checkpoint. The two old gaps were not traced, so we cannot say that this was their cause.
