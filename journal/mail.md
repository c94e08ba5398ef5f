# Every message is mail, even to the tile next door

## The problem

A tile needs its neighbours' edges and the embers that land on it. The neighbour may be in the same process, on another
machine, about to move, asleep, or not there yet. Moves and checkpoints must catch every message in flight, and the
ledger must count each one "where it is really sent and where it is really consumed".

## Options

1. **Two paths.** Local tiles keep double-buffered edges and point at their neighbours; only what crosses a range's border
   is packed. This is the usual halo exchange. Every move must then repair pointers and turn edges into messages, a
   checkpoint must do the same, and the ledger counts only some messages, so it varies with the partition.
2. **One path.** Every strip and far message goes into an outbox, sorted by the 8 x 8-tile block that it is for. Only
   when the outbox is emptied is a table consulted. A shard's mail to itself takes the same way, without the socket.

We built only the second, expecting to pay for it, and measured it against the `ceiling` yardstick, which has the first
kind of edges and no ledger, digest or ownership. One thread, one run each, on a machine that was also compiling:

| scenario | `ceiling` | `reference` |
| --- | --- | --- |
| valleys-8m | 12.0 s | 8.4 s |
| 5.3 million cells of 1 round, 200 ticks | 3.2 s | 2.3 s |

On the cheap cells, `perf` gave the model 59% of the time, digests 12%, and all mail (sorting, copying, hashing for the
ledger) about 20%. So the first option could have saved a part of that fifth, on the cheapest model there can be.

## What it bought

Between two ticks a shard is its tiles and its inbox and nothing else. A move ships tiles, and the mail follows by
itself because senders address by the next tick's table. A checkpoint chunk is the same bytes as a frame. The ledger is
the same under every partition, so replays are compared on it too.

## Details that were decided with it

- **Embers are not dropped at the sender.** About half land where there is no fuel, and `ceiling` discards those as they are
  thrown. The specification has them applied by the target's owner, and counted, so we send them. A model may say that a
  square is not `habitable`; then the receiver only hashes its letters into the ledger, and neither sorts them nor makes a tile.
- **A tile's letters are fully sorted**, not only those that meet on one cell, so that no model can depend on arrival order by
  accident. A counting sort by row, then an insertion pass, makes that about 7% of the cheapest tick.
- **A letter is 8 bytes** for hotspot: its place in the block, and its payload.
