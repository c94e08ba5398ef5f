# What queries may cost a worker

## The problem

Two read-only queries broke promises at commit 063af41.

- A window of maxima one patch wide and two million high made each owner allocate an index with an entry for every line of
  patches. A worker with a limit of 64 MiB went from 38 to 85.
- Eight connections that asked for windows of 7 million cells were all refused, but only after both owners had copied 3.5
  million. Only the time after a tick was due was limited, so copies also filled all the time before it.

## What we chose

- **Count, then copy.** Counting reads only the activity masks. The answer is then allocated once, at a size that is known to
  fit beside the unsent ones. If a window could be too large, its owners together may copy 262,144 cells, and an owner with
  more than its share sends the count. The gateway refuses, or asks again with a share that fits.
- **Maxima work block by block**, with an index of at most 257 x 257 patches. A patch that spans blocks has several rows,
  which the gateway already had to merge for patches that span owners.
- **A time limit in each tick, at the worker**: small windows first, then 20 ms of large ones, in an order that all owners share.
- **A share of the run's time, at the gateway.** A run that is unpaced or behind has no idle time, so there every large capture
  delays a tick. Owners report the delay, and the gateway binds no large window for seven times as long.

Options that we did not build:

| option | why not |
| --- | --- |
| a token bucket at each worker | A query needs all its owners in one tick. Buckets that refill at different times could each pay for a copy in turn, and never complete an answer. |
| captures that stop when the tick is due | A window that needs more than the idle time would never be answered, and would waste that time in every tick. |
| maxima tile by tile, with no index | Every tile gives at least one row, so a map of 2 billion cells would bring half a million rows or more to the gateway. |

## Figures

Two workers with 7 million cells, paced at 100 ms, and eight connections that ask without a pause for 15 s. One run each, on 32
cores with a load average of about 30. Without the reader the worst gaps were 105 to 111 ms.

| window | worst gap before | after | answers before | after |
| --- | --- | --- | --- | --- |
| 3,000 x 3,000, refused | 448 ms | 117 ms | 151 | 1,063 |
| 2,000 x 2,000, 64 MB an answer | 364 ms | 172 ms | 167 | 101 |

Unpaced, at a load average of 56 to 83, the second reader slowed the run from 124 ticks a second to 57 before, and from 116 to 73
after, with 37 and 70 answers. That is still well over an eighth. The pause follows only the time to capture, and not the time to send.

The thin window now raises the worker's peak from 37 MiB to 38.

## All threads share a window

Once a machine had one worker with many threads, one of them read a whole window while the tick waited. With one map of 113 million cells
on 6 threads, the third worst gap in 12 s was 296 ms. A task is now one block of one window, and that gap was 112 to 159 ms in three runs.
Giving each task a buffer of its own would have needed a second copy of the answer. So maxima are now counted exactly, as samples were, and
each block writes into its place in the one answer.

## Equal shares for addresses

Queries waited in order of arrival, both for a turn at the gateway and for an owner's time. One address with 1,500 maps waiting kept
another's map waiting for minutes.

| option | verdict |
| --- | --- |
| the address with the fewest waiting goes first | Two viewers would starve three behind one proxy. |
| round robin, or virtual finishing times | An address is waiting for several things at once, such as turns on different land, and being served in one would cost it its place in another. The owners would also need an order of their own. |
| **the highest waiting time over the address's backlog goes first** | By Little's law this evens out the rates. It needs only a count for each address, and it travels with the query, so owners can compare the queries of different gateways. |

Small and large windows are counted apart, so that an address's many points do not delay its map. The other address now gets its map in 0.2 s.

## What is left

A capture is not interrupted, so the largest answer can still delay one tick by the time that it takes. Answers share the
machine's link with frames, and only the memory for unsent answers and the time limits bound their rate. Each gateway has its own share.
