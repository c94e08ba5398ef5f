# Checking and measuring from outside

**Problem.** The promises are about what clients see, and the benchmark has to compare commits whose insides differ. So
`bench/` and `tests/cluster/` know only the command line, `processes.json` and HTTP, and share one client.

**Three judges, none of them ours.** `reference` runs the same kernel as the workers, so it can vouch only for the
partitioning. The kernel is judged by the golden totals, by Golly, and by a cell-by-cell hotspot model in Python that is
itself held to the golden totals. That last one judges what no golden file has: random scenarios, and the awkward ones.

**Choices in the figures.**
- *Recovery.* "The first new tick after the fault" flatters: ticks already in flight arrive after the kill. We take the
  end of the longest gap that follows it.
- *Lag.* A client cannot see the schedule's start. Tick 0's arrival would put start-up's delay into the origin and hide
  that much lag later, so the most punctual tick is the origin. It still understates lag by that tick's own work.
- *Input delay* is timed with a spot of radius 0, so that the run keeps its golden totals and the figure counts.
- *Capped links* go through a router, not a bridge: the kernel's neighbour table (1,024 entries by default) is shared by
  all namespaces, and a bridge needs an entry for each pair of machines.

**Wrong guesses.**
- The first memory test expected 122 MiB of cells to fit on eight workers of 64 MiB. The run saved and halted at 12
  million cells, asking for nine: a worker sets 32 MiB aside, and must be able to copy its tiles. That is inside our
  stated bound of 2.5 times the state plus 48 MiB, so the test was wrong. It now gives the cluster just over that bound.
- ThreadSanitizer's first two findings were not races. Asio drops a reference with a release and a separate fence, which
  it does not model; rather than suppress whatever is freed that way, that build uses Boost's own counter. The other is
  the count inside an exception, in uninstrumented libstdc++, and is suppressed by name.
