# A worker's threads pool their messages

## The problem

In `ridges-2b` a worker of eight threads throws a million embers a tick at thousands of blocks. Each thread sorted its own into batches two or three times a tick,
so a batch had about a dozen. The model was 44% of a worker's processor time. Looking blocks up took 9%, since the cache of them covered 32 x 32 blocks and was emptied at each flush,
posting took 6%, and walking, parsing and sorting the batches' headers about 11%.

## The design

- A thread only appends a message to a **lane**: a run of tiles with one owner, within a region of 16 x 16 blocks. It has about a hundred lanes where it had thousands of buckets.
- A queue of 2 KiB that is full goes to the worker's **pool**, which piles them up by destination, kind and region. A thread that finds the pool's lock taken keeps its packets and goes on.
- The thread that brings a pile to 256 KiB, or the pool over its limit, sorts that pile or the largest, with 256 counters. So the network works during the step.
- The limit is 256 KiB for each thread. It falls to a quarter as the step nears the bytes that the last one posted, since the neighbours wait for whatever is sent last.
- One more stage sorts what is left, with a task for each buffer.
- Halo strips take the same way, except those within a block, which are written straight into the buffer in which they travel.

Neither the batches' format nor what is saved has changed.

## What each change gained

`bench/thread_cost.py scenarios/ridges-2b.toml --at 800`, one run each, on a crowded machine whose speed varied by a quarter: the old program's stepping threads took 318, 391 and 421 ms a tick.
So the model's share of the worker's processor time is the better measure.

| | the model's share | stepping threads, ms | |
| --- | --- | --- | --- |
| before | 44% | 318 to 421 | |
| lanes and the pool | 54 and 57% | 298 and 250 | on 8 real machines: a worker's processor time 0.85 of what it was, a step 44 ms against 49, and 53 frames a tick against 172 |
| strips copied once, queues reused, the sent log in huge pages | 57% | 249 | the allocator 3.4% to 1.7%; 880 page faults a tick against 2,200 |
| the limit falls towards the end | not measured | | in `outbox_test.cpp` 86% of the messages leave during the step against 66%, in batches of 81 against 124 |

Elsewhere, `reference` with AVX2, old and new at once on the same cores, in user time. All digests were equal.

| `ridges-2b` shrunk to one worker | `light-120m` | `storm-120m`, three pairs | `valleys-8m` | `fire-125m` |
| --- | --- | --- | --- | --- |
| 0.91 | 0.90 | 0.94 to 1.01 | 1.01 | 1.01 |

Those ran only the scenarios' first 25 to 300 ticks.

## Idle threads held the others up

The pool of threads has no barrier, but it woke threads with a condition variable, under its lock. glibc's blocks the caller until threads that it woke earlier have run.
So one idle thread whose core the host had taken could stop all the others. `NoJobWaitsForAnIdleThreadThatHasLostItsCore` shows that, and hangs with the old pool.
A futex now wakes them, outside the lock. A step also wakes all threads when it is submitted, where it woke one, whose core might be taken. What these two gain on real machines was not measured apart.

## Threads sleep on cores of their own

On real machines a step's threads waited for a core longer than the links and the tunnel could explain. We guessed that the guest's kernel woke several on one core. On 8 quiet machines with saves, three runs each:

| ms | free | always bound to a core | **bound only while asleep** |
| --- | --- | --- | --- |
| the median step | 29.2 | 27.8 | 27.4 |
| waiting for a core | 8.4 | 5.9 | 6.0 |

The last is kept, since a thread that holds a task can still move. It applies only where the threads are as many as the process's cores, and costs four system calls for each sleep.
A small job that wakes one thread may now wait for that thread's core; its effect on queries was not measured.

Fewer threads are woken at a step's end: the consumed messages are freed by the thread that finishes it, and each thread emits its last buffers together. That too was not measured apart.

## Compressed chunks faulted their memory in again

A steady worker with 150 MB of tiles took 104,000 to 117,000 page faults in 45 s, over four fifths of them in LZ4 and `memmove`. Compressed chunks lay on the heap, which is trimmed every 12 s,
while the huge pages that had been warmed for the checkpoint lay idle. A chunk that fills half of its pages now takes those. It never takes more than it would have uncompressed.
Together with keeping the warmed pages, and beside the old program for 72 s, the heap gave back 90 MiB against 230. The cores were crowded, and the two made 35 and 62 ticks, so that shows only the direction.

## Where a step's time goes now

Timestamps around the stages of `reference`, on eight threads with 38 million cells, gave 1 ms before the tiles and 2 ms after them, where the processor time over the cores was 30. On the real machines the rest of the gap between
a step's time and its processor time over its cores is the loop, the links and the tunnel, which preempt it, and the host. A thread that loses its core in the middle of a tile still holds up the stage.

With AVX2, 77% of the hotspot kernel is its rounds, which are [at their limit](step-roofline.md), so the kernel is unchanged.

## Not done, and wrong guesses

- **Dropping at the sender the embers that land where nothing can live.** They are in the checkpoints, and another future's inputs may make that ground habitable.
- **Leaving the sort to the receiver.** A place would need 26 bits on the wire in place of 18.
- **One pile for each destination.** Threads in different places would thin each other's batches, and one worker alone would have a single task.
- We expected the serial stages to be much of a step. They are a tenth.
- **GCC 12 compiles `std::ranges::copy` from constant bytes to a loop over single bytes.** That was 2.6% of a worker in one call. `std::copy_n` becomes `memmove`.
