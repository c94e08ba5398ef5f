# The step at its roofline, and windows that are written once

## The problem

[The last profile](runtime-profile.md) left the targets for processor time and for query rates missed, and guessed at why.
This time the rounds' own limit was measured, and each part of the step was tried by itself.

## How steps were measured

The programs ran `reference` at once on one core, and their processor times from tick 2 on were compared. That was done on three cores, and each cell below has the range. All had the same digests.
"Storm" is `storm-120m` as it stands at tick 500, scaled to 17 million cells of 32 rounds on average. "Light" is `light-120m` at tick 300, scaled to 0.3.
The processor is an AMD EPYC of family 26, held to AVX2 in two columns.

## The rounds

A round is 8 vector instructions, and these processors start 4 in a cycle. Nanoseconds for one cell's round, in registers, the median of 600:

| vectors side by side, and their order | AVX-512 | AVX2 | family 25, AVX2 |
| --- | --- | --- | --- |
| 8, one after another | 0.047 | 0.095 (before) | 0.099 (before) |
| 16, one after another | 0.039 (before) | 0.081 | 0.093 |
| 16, all through one step and then the next | 0.040 | 0.120 | |
| 16, four through each step together | 0.038 | **0.080** | **0.089** |
| 16, each a step behind the one before | **0.036** | 0.082 | 0.092 |
| 12, four together; it does not divide a tile's rows | 0.039 | 0.080 | 0.087 |

## What each change gained

Time over that of 7f33610e. The rows that were kept build on each other.

| | storm, AVX-512 | storm, AVX2 | light, AVX-512 | light, AVX2 |
| --- | --- | --- | --- | --- |
| 16 vectors with AVX2 too | 1.00 | 0.92 to 0.93 | 0.99 | 1.05 to 1.10 |
| a ragged tile prefetches during its rounds, and a cheap one while it settles | 0.96 to 0.97 | 0.91 to 0.92 | 0.93 to 0.96 | 1.00 to 1.03 |
| staggered steps, kept for AVX-512 | 0.92 to 0.93 | 0.99 to 1.00 | 0.94 to 0.95 | 1.00 |
| four together, kept for the others; in a later series, with the next row | | 0.88 to 0.92 | | |
| XXH3 for AVX-512 at `-O3`, over the same program without it | 0.98 to 0.99 | | 0.98 to 0.99 | |

On family 25, all of them together give **0.95 to 0.97 for storm, and nothing for light**.

The branch `cost-trials` has three changes that every model would have got. Each is compared with the same program without it.

| not kept | storm | light | |
| --- | --- | --- | --- |
| XXH3's inner loop by hand, with its two terms summed apart (07467663) | 0.99 to 1.01 | 0.97 to 0.99 | a second copy of a library's algorithm |
| posting messages in a loop that calls nothing (649fc6f8) | 0.99 to 1.00 | 0.96 to 1.01 | GCC spilled as much as before |
| messages' places worked out with vectors, and prefetches for the queues (c7f6a20a) | 0.98 to 0.99 | 0.96 to 1.00 | a second pass, for 1% |

## Wrong guesses

- **That 8 vectors were enough for AVX2**, and that spilling some would cost more than it gained.
- **That posting a message is bound by its 67 instructions.** With the places and the check of reach as vectors, it took only a fifth less time. Counting the buckets in a loop of their own gained nothing.
- Hashing a block's strips together at its end, so as not to read back fresh stores, lost 1 to 4%.
- **Clang shortens staggered rounds**: its code had 120 multiplications where 132 were due, since one round's end meets the next one's start. [That is not allowed](hotspot-kernel.md#what-we-declined),
  so each step's result is hidden from the compiler. GCC's loops have all 128 instructions for 16 vectors.

## Where the rest goes

One `perf` profile of 104 million cells of storm (34 rounds on average), paced, on 4 workers of 6 threads, on a quiet machine of family 25. It has the [unencrypted local links](links-within-a-machine.md).

| | share of all roles |
| --- | --- |
| the loops of the rounds | **51%** |
| the rest of the model: stencil, checksum, embers, fuel | 14% |
| digests and the strips' hashes | 4% |
| the rest of the stepping threads: messages, tasks, packing checkpoints, waiting between stages | 16% |
| the workers' loops | 4% |
| stores and coordinators | 7% |
| etcd | 2.5% |

- **Processor time.** A runtime that cost nothing would leave 0.65 of this. What remains is spread thinly: the stepping threads' dearest function outside the model is the hash, then posting at 2.6%.
- **Storm against the `peer`.** The loops of the rounds take about 4.3 ns a cell here, where 34 rounds in the registers of an idle core take 3.0. For storm's 75 billion cells on 24 threads that is 13 s, or 9.5 at the limit.
  The whole model needs 17 s, and the target allows 19 for everything. For valleys' 44 billion cells, if they cost the same, the model needs 10 s of the 10.6 allowed. These are estimates. **Half the `peer`'s time is out of reach unless rounds are skipped.**
- **Light** has no rounds to speed up. With AVX2 its step is 53% model, 14% hashes and 8% posting.
- **etcd** is 2.5%, and [two fifths of that are heartbeats](etcd-cost.md). Every way left to write less costs an input's delay or a guard of the log, so it is unchanged.

## Queries

An owner wrote a window as plain rows, read them to find the runs, and read them again to pack them. Each block was a task, so a few points woke every thread three times.
And OpenSSL's clients put AES-256 first, so they never got [the faster cipher](checkpoint-cost.md).

Microseconds for each query, from one profile before and one after, on a busy machine with AVX-512. Other functions took 10 to 20% less in the second too.

| | before | after |
| --- | --- | --- |
| different windows: packed rows written at once; prefetches two tiles ahead; a full tile's mask not read | 265 | 146 |
| the gateway's join, with a solid block's line as one run, and a position as one word | 70 | 29 |
| the gateway's cipher, when it prefers AES-128 | 72 | 18 |
| points: threads that poll or are switched, when small windows share a task | 65 | under 6 |

On a quiet machine of family 25, with that fire of 104 million cells, in turn, for 3 s each. A rate includes the time for the last answers to come, so it is below the offer even if all are served.

| offered each second | 32447435 | with these changes |
| --- | --- | --- |
| 6,000 all different | 5,288, 5,620, 5,865 | 5,914, 5,880, 5,915 |
| 8,000 all different | 5,528, 6,032, 7,109 | **7,803, 7,884, 7,828** |
| their p99, ms | 1,010, 767, 363 | 165, 163, 142 |
| 20,000 of the mix | 18,336, 19,157, 18,650 | **19,571, 19,053, 19,316** |
| of those, failed | 2,181, 429, 686 | 0, 0, 0 |
| 44,000 points | 43,452, 43,408, 43,817 | **43,714, 43,858, 43,618** |
| worst gap, ms | 147, 121, 144 | 117, 144, 115 |

One run served 8,729 of 9,000 different windows. The mix is 4.4 GB/s of HTTPS, which takes 13 cores at the gateway, beside the workers and the client.

**A busy host halves all of these.** On another machine, before local links were unencrypted and with 24,000 of the mix and 9,000 different windows offered, the runs served 8,900 to 20,900 and 1,900 to 5,400.
In the worst, the cores together waited 465 s for their host. Up to 10,000 queries of the mix failed. They are probably refusals, since the budget for responses counts a shared answer once for each client.
