# One tile's millions of messages took a worker beyond its memory

**How it showed.** A model that tested users' own models had one tile send another 3 million messages a tick. Workers of 256 MiB and four threads peaked at 397 MiB.

**The cause.** Scratch space is in no budget. Each thread that had ever stepped the sender kept room for all its messages. The receiver copied them twice to sort them.

**The fix.** A thread gives back room of over 1 MiB once the messages are posted. Over 2 MiB of messages for one tile are sorted in place, by comparing. The cost in speed for such tiles was not measured.

**That was not enough.** The thread that stepped the tile still held one step's messages outside the budget: 64 MiB in a test, with a budget of 1 MiB.
So `send` now asks the runtime for room when its vector is full, and from 1 MiB on the runtime posts what is there. Posted messages are weighed, and beyond the budget they are
dropped and the tick overflows, as with many small senders. The check was in the slow path already, so an ordinary `send` has the same instructions.
No result changes, since ledgers are sums and a receiver sorts its messages. `check` keeps all of a step's messages, to compare them.

**The tests.** `CrowdedBlock.TheMessagesOfACrowdedTileAreCopiedOnlyOnce` for the receiver, and the two of `CrowdedTile` for the sender.
