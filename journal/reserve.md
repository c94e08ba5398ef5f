# Workers in reserve

## The problem

The first whole run of valleys-2b on 400 workers was right in all 4,200 ticks, but had 34 gaps over 200 ms. We had worked on
the peak, and expected them there. They were at the start:

| ticks | cells at their end, millions | a worker's mean work, ms | gap p99 | worst | over 200 ms |
| --- | --- | --- | --- | --- | --- |
| 30 to 599 | 84 | 1.3 | 193 | 400 | 4 |
| 600 to 1,199 | 150 | 2.1 | 148 | 245 | 1 |
| 1,200 to 1,799 | 274 | 3.3 | 299 | 460 | 25 |
| 1,800 to 2,399 | 515 | 5.3 | 121 | 130 | 0 |
| 2,400 to 2,999 | 994 | 9.5 | 117 | 126 | 0 |
| 3,000 to 3,599 | 2,000 | 18.7 | 154 | 255 | 1 |
| 3,600 to 4,199 | 2,011 | 26.4 | 184 | 353 | 3 |

The traces of nearly all of them say that one worker was waiting for the frames of another that had worked for 1 to 4 ms. While an ember's reach
spans a whole valley, every worker in it is every other's neighbour, and each pair needs a marker in every tick. We take the cause to be the
number of packets, and of links that can stall, not the bytes. We did not count them. Twenty-five of the gaps are one episode of 15 s, centred on one
machine that had been slow in earlier runs too, and unbounded pleas ([stalls.md](stalls.md)) may have prolonged it.

## Options

1. **One connection for each pair of machines**, so that 16 small frames share a packet. It needs a relay in each machine, and
   leaves as many links to stall.
2. **Fewer markers**, by proving that some neighbours have nothing to send. They nearly all do have something.
3. **Fewer workers**, until the grid is worth more. A worker with 2 ms of work in a 100 ms tick gains nothing from being one of 400.

We built the third, since joining was already invisible (`coordinator/spares.cpp`). A paced run with balancing on always uses up to 64
workers, and calls up another whenever that leaves each at least 16 MiB of tiles, a tenth of the period in work, or a quarter
of its memory. Ignitions count in the tick in which they are sealed. Every machine gives one worker before any gives two.

## What it did

In three whole runs on 400 workers, no gap before tick 1,800 was over 200 ms, against 30 before. Those runs had other machines
and [fewer packets](fewer-packets.md) too, so the credit is shared. In the first of them 64 workers served at tick 600, 135 at 1,800,
and all by 3,000.

The simulator runs a fifth of its seeds with a reserve, and found one bug: a restart for
want of memory kept the only roomy worker in reserve, for ever. The thresholds are where the table above stops hurting, not the result of a search.

## Threads, unpaced runs, and letting workers go

Unpaced on 400 workers, a tick of only 68 million cells took 117 ms (063af41), longer than one of a billion. The rule above did not apply
to unpaced runs, counted no threads, and always used 64 workers, which is nearly all of 80 machines.

- The thresholds are now for each thread, and only eight workers are always used.
- An unpaced run has no period to compare its work with, and a fixed threshold cannot suit both one machine and a cloud. So the
  leader measures the exchange: a tick's time less its longest step. It assumes that this grows in proportion to the workers, and uses
  the number at which a step is half as long as the exchange. Stopping where they are equal would be best under that assumption,
  but would lose up to half the speed where the exchange is mostly latency.
- Workers leave again after 10 s with over twice as many as help, [down to the eight that are always used](bugs/bug-spares-stay-in-use.md).

These rules are tested on a model of the tick and in the simulator. They have not been measured on many machines.

## The rules in full

This is the manual's text at 06e14771.

A run uses no more workers than help it, since every worker adds markers to each tick. The rest are `spare` in the status. Eight, or eight pairs with two replicas, are
always used. Another joins when that leaves each with 16 MiB of tiles for each thread, or a quarter of its memory, or enough work. In a paced
run that is a tenth of the period. In an unpaced run it is half of the time that the exchange is measured to take. After 10 s with
over twice as many as help, the surplus hand over their tiles and are spares again.

`--use-all-workers`, or `use_all_workers = true` in the cluster file, keeps them all in use. So does `--balance off`.
