# A worker's threads share each tick

**The problem.** At 063af41 every core was a process. Unpaced at the full size, a tick took 92 ms while the mean worker stepped for
16, because it waited for the slowest of 400 processes and for thousands of small packets. On one machine the last worker stepped 1.3
times as long as the mean, because a core's speed jumps faster than any balancer can follow ([one-machine.md](one-machine.md)).
And the thread that ran the model also sent the heartbeats, so one slow tile looked like a dead worker.

[earlier-runs.md](earlier-runs.md) has the results. Figures on this page are from single runs on a busy 32-core machine
unless it says otherwise, so believe only the large differences.

## The design

This is the manual's text at 06e14771.

Each process has one thread for its state machine and its sockets. That thread never runs model code, so a slow model cannot
delay a heartbeat. Any long piece of work is a **job** (`src/base/job.hpp`): the state machine starts it with an effect, and gets its
outputs and its end as events. A thread pool runs jobs in a real process, and the simulator runs them in a seeded order.

A job is a series of parallel loops. Each thread starts with a run of consecutive tasks, and when that is done it steals the far half of
the longest run that is left. When a tick is stepped, a task is one tile, so each thread has a compact piece of the map. Tiles never read each
other within a tick, totals are sums, and messages are sorted by their content, so the result does not depend on which thread takes which tile.

| a worker's job | does | may run |
| --- | --- | --- |
| `step` | steps one tick, and emits the messages and tiles for other workers as it goes | alone on the shard |
| `load`, `adopt_tiles` | take in a checkpoint's chunks, or tiles from a move | alone on the shard |
| `capture` | reads the rectangles of cells, or **windows**, that clients have queried, with a task for each block of each window | between the end of one step and the start of the next |
| `pack_chunks`, `survey` | cut a checkpoint into chunks; summarise the shard's load as a **profile** for the leader | beside a step |
| `add_inputs`, `list_pages` | add live inputs to a copy of the model; ask the model which pages of its imported data, such as terrain, to fetch | at any time |

| a leader's job | does |
| --- | --- |
| `vet_inputs` | tries a batch of live inputs on a clone of the model, counts the tiles that they activate, and steps a sample of those to estimate their messages. An input that would not fit in memory is refused. Sealing never waits for it |
| `find_ignitions` | asks the model which tiles activate, at least 128 ticks ahead of sealing, and in the first tick of a new generation |
| `replay_inputs` | gives a new leader's model the log's inputs |
| `plan_moves` | runs the **balancer** (`src/partition`), which plans moves. It runs when new profiles arrive, when tiles are about to activate, and when the workers change |
| `sum_load`, `cut_table` | add up a checkpoint and the activations of the tick after it; cut a new generation's first table from that |

No work that grows with the grid's tiles or with an activation runs on a leader's own thread ([the journal](planning.md) lists what does).

Each thread has its own clone of the model, its own scratch space, and its own **outbox** for the messages that it sends (`src/grid/step/tile_stepper.hpp`).

## Jobs keep the protocol pure

| option | verdict |
| --- | --- |
| The state machine calls a parallel loop and waits for it | Simple, but heartbeats and sockets stop during a step, which is the defect that we had to remove |
| One job, and so one event, for each block | The protocol's thread would wake 500 times a tick, and on a one-core machine each wake-up takes the core from the step |
| **A job is a series of parallel loops that may emit values as it goes** | One effect starts a tick, a few events carry its frames, and one carries its outcome. The pool chains the loops without asking the state machine |

We built only the third. The simulator runs the same `Job` values in a seeded order, on up to five threads for each worker. A planted bug,
in which a step does not copy a tile for the snapshot, is caught within the first 20 seeds, so those orders do interleave.

**The pool is our own**, about 300 lines. oneTBB was as fast in an earlier trial, but Debian ships it only as a shared library, and the
program must run where nothing is installed. OpenMP's barrier waits for a thread that is descheduled even if that has no work.

## A task is one tile

A block of 64 tiles takes about 0.8 ms, and a small fire may be a few costly tiles in one block. So a task is one tile, and a thread keeps
the block's messages at hand for as long as its tasks stay in that block. Stealing takes the far half of the longest run.

**What failed.** A thief first sorted all of the block's messages again. On Santa Ana the fire's blocks are both the costliest and the
most often stolen, and sorting took 42 s of processor time where 063af41 took 12. Now a block is only split by tile, and each tile's
messages are sorted when it is stepped. That takes about 23 s, so it is still the largest thing that threads have made worse.

## What was serial

Our first version took 0.92, 0.87 and 0.98 times as long as 063af41 on valleys-120m, light-120m and Santa Ana (medians of three, on a
quiet machine). We had guessed that the cost would be in waking threads. Timestamps around each stage said otherwise:

| seconds in a run of valleys-120m on 24 threads | first | now |
| --- | --- | --- |
| waking the first thread | 0.02 | 0.02 |
| merging the threads' messages, and listing the blocks | 0.88 | 0.42 |
| adding up the results, and freeing memory | 0.29 | 0.21 |
| between two jobs, which includes waiting for seals while the fire is small | 0.44 | 0.47 to 0.57 |
| the mean thread's wait for the last | 0.76 | 0.70 to 0.95 |

Embers fly 4,096 cells, so each thread writes to about 400 blocks, and one thread merged all those lists. The merge is now a parallel sample sort.

We also replaced the outbox's growing buckets by a counting sort straight into the send buffer, expecting to save 4 to 7%. The profile showed
no gain until we removed a store-forwarding stall, which was half of that function's time for wildfire's 20-byte messages. We kept it
because it needs no memory for each bucket between flushes.

**Removing idle time gains less than it should.** When all 24 cores work all the time, each works more slowly: the mean worker of 063af41
stepped valleys-120m for 10.2 to 10.7 s in two quiet runs, and the mean thread of our first version for about 12. The likely causes are
shared memory bandwidth and sibling hardware threads, but these virtual machines have no counters to show it.

## Snapshots are copy-on-write

| option | verdict |
| --- | --- |
| Copy everything at the boundary, in parallel | A large burn scar of sleeping tiles would be copied on the tick's path for nothing |
| Freeze the tiles, and step into fresh copies | No locks, but each byte is copied twice, and a smoke tile's 44 KB of blank planes must be written |
| **Copy each tile straight to its place in its chunk, when that is packed or just before the tile changes** | One copy, under a lock for each chunk. In a paced run the packing jobs do nearly all of it in the idle time |

Tiles are now saved and shipped without their blank ends, so a chunk's layout is known from the index alone.

**What failed.** A lone unpaced worker never waits, so it never touched the snapshot's pages ahead of time. On a virtual machine whose host takes
back free memory, the tick after a snapshot then took up to 1,186 ms. A thread of low priority now touches them, which brought that tick to 55 ms.
We then forgot the messages, which are in the snapshot too: Santa Ana's worst gap at a 30 ms period fell from 141 to 89 ms when we counted them.

Spare pages were moved into new buffers with `mremap`, which in a process with 24 threads interrupts all of them. Slabs and chunks are now whole
huge pages from a best-fit list. We did not measure the old way with threads.

## Sockets go before jobs

With a stepping thread on every core, the thread that moves frames has to wait its turn. We gave the pool's threads a lower priority, and
ran both versions in turn on 80 five-core machines at 5 million cells a core: 25.3 and 26.5 ticks a second with it (dda92f1), and 23.8 and 24.9
without (28d542d). The gap's p99 fell from 93 and 119 ms to 88 and 87. We kept it.

## Checkpoints fell behind

On real machines the first threaded version uploaded a checkpoint at about half the old rate. The table is for storm-600m, unpaced on eight machines.

| | checkpoints completed | the saved tick's greatest age, s | seconds for 420 ticks |
| --- | --- | --- | --- |
| 063af41 | 4 | 16.4 | 32.5 |
| threads | 1 | 20.9 | 25.6 |
| a least window that grows with the threads | 1, 1 | 19.6, 17.8 | 24.3, 22.6 |
| **that, and a socket send buffer that grows with the threads** (fde2bda) | 3, 3 | 12.9, 13.1 | 26.7, 24.7 |

We had guessed that the delay-based window was shut by the frames' queue. The limit was the 64 KiB send buffer of each bulk connection: a machine
used to have five times as many of those. We did not try the larger buffer without the larger window. One paced run each showed no change in the
gaps (worst 113 and 117 ms).

A single throttle with a deadline, to replace the brakes and overrides on uploads, is in commit 6c0d6a3 with its own journal entry. It is in
the history but not in the source: on capped links it has not yet beaten the old code, and one of its tests fails.

## Single-threaded workers are slower

We deleted the shared-memory rings and the close following of a core's speed before we had measured what that costs. It was allowed to cost 24
single-threaded workers a tenth. These are ratios of medians to 063af41, from three runs each in turn, on two different machines:

| | valleys-120m | storm-120m | light-120m | Santa Ana |
| --- | --- | --- | --- | --- |
| d7458bc, 24 workers of 1 thread | 1.36 | 1.24 | 1.23 | 1.13 |
| 6d566e6, with the close following back, and the new balancer | 1.37 | 1.32 | 1.12 | 1.12 |
| d7458bc, 4 of 6 | 0.92 | 0.87 | 0.95 | 0.88 |
| d7458bc, 1 of 24 | 0.84 | 0.82 | 0.89 | 0.83 |

On valleys-120m the mean worker is busy for 12 to 13 s, where it was 10 to 11, and the busiest for 18, where it was 12 to 13. We guessed that the
close following had hidden that imbalance, and put it back. **That did not help**, and the bytes moved doubled, although the balancer changed in
the same step. The other suspects are untested: frames now pass through sockets on a second thread, so 48 threads compete for 32 cores.
The rings have not been tried again.

## What is left

On 80 machines the mean worker steps for 23 ms and the busiest for 33, where on 8 they take 20 and 23. That, and not the network, is most of the
lost scaling: the tick takes 39 ms. We have not yet found out how much of it is the balancer's and how much the machines' own noise.
