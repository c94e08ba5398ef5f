# Checkpoints drop their runs of zeros

## The problem

A wildfire cell has 13 bytes, of which smoke uses 2, and 95% of the cells at the end of the Santa Ana benchmark hold only smoke.
So each checkpoint would send and sync 2.6 GB, three times over, mostly of zeros.

## Options

1. **LZ4 on each chunk.** It would have to run in the rest between two ticks, or the full copy would have to be kept until it
   could. We did not measure it.
2. **Leave out each 256 bytes that are all zeros**, if that halves the chunk. A full stretch is recognised at its first bytes,
   and the search stops once half the chunk is kept, so state like `hotspot`'s is sent as before.

We took the second. Santa Ana to 39 million cells, 8 workers, paced; one run each, on a machine that was doing other work:

| | worst gap | gaps during a checkpoint | workers' memory | stores' memory | stores' CPU |
| --- | --- | --- | --- | --- | --- |
| whole | 128 ms | 38 | 1109 MiB | 414 MiB | 5.0 s |
| sparse | 112 ms | 14 | 789 MiB | 176 MiB | 2.4 s |

Tiles that move were at first still sent whole. They now take the same form, and it is used whenever it saves an eighth, because many rows of a
tile at a front are empty. In the simulator that took over a second off the emptying of a machine behind a capped link.
